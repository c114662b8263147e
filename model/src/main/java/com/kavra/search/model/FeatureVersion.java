package com.kavra.search.model;

import static com.google.common.base.Preconditions.checkState;

import org.jspecify.annotations.Nullable;

/**
 * The formats and rules of one release: its messages, its files, and the effect of its log entries.
 * A node supports every version up to {@link #LATEST}, and uses the one that its cluster has
 * finalized, so that the previous release can run beside it or replace it.
 *
 * <ul>
 *   <li>{@code ClusterMap.getFeatureVersion} selects message types, map changes and node files.
 *   <li>{@code IndexSchema.featureVersion} selects everything within one index: mapping options,
 *       shard commands, engine files and query compilation. It changes only with the schema epoch,
 *       so a coordinator and the shards that accept its request agree on it.
 *   <li>A log entry stores the version of its shard. The log holds operations and not outcomes, so
 *       an entry keeps the rules of that version, including their faults: one different outcome
 *       shifts every later {@code _seq_no}.
 * </ul>
 */
public enum FeatureVersion {
  V1("0.1.0"),
  V2("0.2.0"),
  V3("0.3.0"),
  V4("0.4.0"),
  V5("0.5.0"),
  V6("0.6.0");

  /** The version of this release, with which a new cluster starts. */
  public static final FeatureVersion LATEST = V6;

  /**
   * The oldest version at which this release runs beside another. A cluster with an older version
   * runs only this release, and moves to this version by itself once every member is up.
   */
  public static final FeatureVersion MIN_ROLLING = V5;

  /** The version of a cluster map or schema that states none. */
  public static final FeatureVersion IMPLICIT = V3;

  private final String release;

  FeatureVersion(String release) {
    this.release = release;
  }

  /** Inverts {@link #getNumber}. */
  public static FeatureVersion fromNumber(int number) {
    checkState(
        number >= 1 && number <= LATEST.getNumber(),
        "the data has feature version %s, but this release reads 1 to %s; start the release that wrote it",
        number,
        LATEST.getNumber());
    return values()[number - 1];
  }

  public int getNumber() {
    return ordinal() + 1;
  }

  /** Returns the first release that supports this version. */
  public String getRelease() {
    return release;
  }

  public boolean isAtLeast(FeatureVersion other) {
    return compareTo(other) >= 0;
  }

  /**
   * Throws a 400 unless this version is at least {@code requiredVersion}.
   *
   * @param feature the subject of the message, such as {@code "field type [geo_point]"}
   */
  public void checkSupports(FeatureVersion requiredVersion, String feature) {
    if (!isAtLeast(requiredVersion)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "%s needs feature version %d, but version %d is in use; upgrade every node to release %s, then send [POST /_kavra/upgrade/finalize]",
          feature, requiredVersion.getNumber(), getNumber(), LATEST.release);
    }
  }

  /** A Jackson value filter that omits {@link #IMPLICIT}, which release 0.3.0 does not write. */
  public static final class ImplicitFilter {
    @Override
    public boolean equals(@Nullable Object value) {
      return value == IMPLICIT;
    }

    @Override
    public int hashCode() {
      return IMPLICIT.hashCode();
    }
  }
}
