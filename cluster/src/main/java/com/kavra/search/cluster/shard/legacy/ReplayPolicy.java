package com.kavra.search.cluster.shard.legacy;

import com.google.common.collect.Iterators;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.StoredCommands;
import java.nio.file.Path;
import java.util.Iterator;

/**
 * Decides whether, and by which rules, a replica applies the entries of releases 0.1.0 and 0.2.0.
 * Confined to the writer thread, except for {@link #recordPeerCheckpoint}.
 */
public final class ReplayPolicy {
  private final Path directory;
  private volatile ReplayLimit replayLimit;
  private boolean isReplayLimitWaived;
  private boolean wasReplayedByRelease2;

  /** Blocks. */
  public ReplayPolicy(Path directory, StoredCommands storedCommands) {
    this.directory = directory;
    replayLimit = ReplayLimit.loadOrCreate(directory, storedCommands);
  }

  /**
   * If this replica has committed entries of release 0.2.0, they followed its replay of those of
   * version 1.
   */
  public boolean prepareReplay(Iterator<byte[]> commands) {
    if (!replayLimit.hasFollowedRelease2()) {
      return true;
    }
    FeatureVersion nextVersion =
        Iterators.find(
            Iterators.transform(commands, ShardEntry::decodeVersion),
            version -> version != FeatureVersion.V1,
            FeatureVersion.V1);
    wasReplayedByRelease2 = nextVersion == FeatureVersion.V2;
    return nextVersion != FeatureVersion.V1;
  }

  /** A replica that followed release 0.2.0 can continue as it would have under that release. */
  public boolean tryWaiveLimit() {
    if (isReplayLimitWaived || !replayLimit.isWaivable()) {
      return false;
    }
    isReplayLimitWaived = true;
    return true;
  }

  public boolean allowsEntry(long index, FeatureVersion version) {
    return replayLimit.allowsEntry(index, version)
        || (isReplayLimitWaived && replayLimit.isWaivable());
  }

  /** Records that {@code entry} is applied next, and returns it with the rules to use. */
  public ShardEntry prepareEntry(ShardEntry entry) {
    if (entry.version() != FeatureVersion.V1) {
      return entry;
    }
    replayLimit = replayLimit.storeForVersion1Entry(directory);
    return wasReplayedByRelease2 ? entry.withVersion2Rules() : entry;
  }

  /** Blocks. */
  public void recordPeerCheckpoint() {
    replayLimit = replayLimit.storeForPeerCheckpoint(directory);
  }
}
