package com.kavra.search.cluster.shard.legacy;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.StoredCommands;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.group.state.GroupContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The entries of earlier releases that one replica may apply. For the others it needs a peer's
 * checkpoint.
 *
 * <p>Release 0.2.0 replayed entries of version 1 by its own rules, from its checkpoint on, and the
 * log does not say where that was. So an entry of version 2 is valid only on the state of a replica
 * that followed 0.2.0. The evidence is the log as an earlier release left it. It is read before the
 * log first opens, and the result is stored as the name of an empty file.
 *
 * @param allowsVersion1 whether entries of version 1 may be applied
 * @param lastVersion2Index the index of the last entry of version 2 that may be applied, or 0
 * @param isWaivable whether the replica has the state that release 0.2.0 computes from its files,
 *     and so may apply later entries of version 2 if no peer is ahead
 */
record ReplayLimit(boolean allowsVersion1, long lastVersion2Index, boolean isWaivable) {
  private static final ReplayLimit NO_COMMANDS = new ReplayLimit(true, 0, true);
  private static final String NO_COMMANDS_MARKER = "replay-limit-no-commands";
  private static final ReplayLimit NO_ENTRIES = new ReplayLimit(false, 0, false);
  private static final String NO_ENTRIES_MARKER = "replay-limit-none";
  private static final String MARKER_PREFIX = "replay-limit-";

  /** Returns the stored limit, or derives it from {@code commands} and stores it. Blocks. */
  static ReplayLimit loadOrCreate(Path directory, StoredCommands commands) {
    List<String> names = listNames(directory);
    if (names.contains(NO_ENTRIES_MARKER)) {
      return NO_ENTRIES;
    }
    if (Files.notExists(GroupContext.getLogDirectory(directory))) {
      createMarker(directory, NO_ENTRIES_MARKER);
      return NO_ENTRIES;
    }
    for (String name : names) {
      if (name.matches(MARKER_PREFIX + "\\d+")) {
        return createForIndex(Long.parseLong(name.substring(MARKER_PREFIX.length())));
      }
    }
    if (names.contains(NO_COMMANDS_MARKER)) {
      return NO_COMMANDS;
    }
    Map<FeatureVersion, Long> lastIndexes = new EnumMap<>(FeatureVersion.class);
    commands.forEachCommand(
        (command, index) -> lastIndexes.put(ShardEntry.decodeVersion(command), index));
    if (lastIndexes.isEmpty()) {
      createMarker(directory, NO_COMMANDS_MARKER);
      return NO_COMMANDS;
    }
    long lastVersion2Index = computeLastVersion2Index(lastIndexes);
    createMarker(directory, MARKER_PREFIX + lastVersion2Index);
    return createForIndex(lastVersion2Index);
  }

  private static ReplayLimit createForIndex(long lastVersion2Index) {
    return new ReplayLimit(true, lastVersion2Index, lastVersion2Index > 0);
  }

  /** Stores and returns the limit on top of an entry of version 1. Blocks if it changes. */
  ReplayLimit storeForVersion1Entry(Path directory) {
    if (!equals(NO_COMMANDS)) {
      return this;
    }
    createMarker(directory, MARKER_PREFIX + 0);
    return createForIndex(0);
  }

  boolean allowsEntry(long index, FeatureVersion version) {
    return switch (version) {
      case V1 -> allowsVersion1;
      case V2 -> index <= lastVersion2Index;
      case V3, V4, V5, V6 -> true;
    };
  }

  boolean hasFollowedRelease2() {
    return lastVersion2Index > 0;
  }

  /**
   * Stores and returns the limit on top of a peer's checkpoint, about which the local log is no
   * evidence. Blocks.
   */
  ReplayLimit storeForPeerCheckpoint(Path directory) {
    if (equals(NO_ENTRIES) || lastVersion2Index == Long.MAX_VALUE) {
      return this;
    }
    createMarker(directory, NO_ENTRIES_MARKER);
    return NO_ENTRIES;
  }

  /** A log that starts after the entries of version 1 may receive further entries of version 2. */
  private static long computeLastVersion2Index(Map<FeatureVersion, Long> lastIndexes) {
    return lastIndexes.containsKey(FeatureVersion.V2) && !lastIndexes.containsKey(FeatureVersion.V1)
        ? Long.MAX_VALUE
        : lastIndexes.getOrDefault(FeatureVersion.V2, 0L);
  }

  private static void createMarker(Path directory, String name) {
    try {
      Files.write(directory.resolve(name), new byte[0]);
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> listNames(Path directory) {
    try {
      return Lists.transform(
          DurableFiles.listDirectory(directory), path -> String.valueOf(path.getFileName()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
