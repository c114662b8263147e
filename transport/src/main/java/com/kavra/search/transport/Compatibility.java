package com.kavra.search.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.FeatureVersion;

/**
 * Decides which peers a node talks to. Each side of a connection sends it in its handshake.
 *
 * @param minVersion the number of the feature version that the node's cluster requires
 * @param maxVersion the number of the newest feature version that the node supports
 * @param analysisFingerprint must equal that of a peer, unless either is {@link #ANY_FINGERPRINT}
 */
public record Compatibility(int minVersion, int maxVersion, long analysisFingerprint) {
  public static final long ANY_FINGERPRINT = 0;

  /** That of a node which belongs to no cluster. */
  static final Compatibility UNRESTRICTED = create(FeatureVersion.MIN_ROLLING, ANY_FINGERPRINT);

  /** Below {@link FeatureVersion#MIN_ROLLING}, the result accepts no earlier release. */
  public static Compatibility create(FeatureVersion requiredVersion, long analysisFingerprint) {
    FeatureVersion minVersion =
        requiredVersion.isAtLeast(FeatureVersion.MIN_ROLLING)
            ? requiredVersion
            : FeatureVersion.LATEST;
    return new Compatibility(
        minVersion.getNumber(), FeatureVersion.LATEST.getNumber(), analysisFingerprint);
  }

  /** Returns a copy that accepts every version from {@link FeatureVersion#MIN_ROLLING} on. */
  Compatibility withoutRequiredVersion() {
    return new Compatibility(UNRESTRICTED.minVersion, maxVersion, analysisFingerprint);
  }

  /**
   * Returns whether a listening node with this compatibility runs an earlier release below {@link
   * FeatureVersion#MIN_ROLLING}. That includes a node of the previous release without a cluster.
   */
  boolean isBelowRollingVersion() {
    return minVersion < FeatureVersion.MIN_ROLLING.getNumber();
  }

  /** Throws if this node must not join the cluster of {@code seed}. */
  static void checkSeed(Compatibility seed) {
    checkArgument(
        !seed.isBelowRollingVersion(),
        "the peer runs an earlier release at feature version %s, but this release needs version %s to run beside it",
        seed.minVersion,
        FeatureVersion.MIN_ROLLING.getNumber());
  }

  void checkPeer(Compatibility peer) {
    checkArgument(
        peer.minVersion <= maxVersion && minVersion <= peer.maxVersion,
        "the peer uses feature versions %s to %s, and this node %s to %s; upgrade the older one",
        peer.minVersion,
        peer.maxVersion,
        minVersion,
        maxVersion);
    checkArgument(
        analysisFingerprint == peer.analysisFingerprint
            || analysisFingerprint == ANY_FINGERPRINT
            || peer.analysisFingerprint == ANY_FINGERPRINT,
        "the peer's JDK has other Unicode data than this node's, so they could analyze text differently; use one JDK release, or set analysis.allow_unicode_change=true");
  }
}
