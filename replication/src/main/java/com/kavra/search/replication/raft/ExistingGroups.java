package com.kavra.search.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that may be older than the last reboot, in a file in memory that outlives the process.
 * An empty log of such a group may be on a disk from before its first entry (I11). Thread-safe, and
 * every method blocks.
 */
final class ExistingGroups {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExistingGroups.class);

  private static final String FILE_NAME = "existing-groups";

  private final @Nullable Path file;
  private @Nullable Set<String> groupNames;

  /** {@code recordDirectory} is null if the host has no such memory. */
  ExistingGroups(@Nullable Path recordDirectory) {
    file = recordDirectory == null ? null : recordDirectory.resolve(FILE_NAME);
  }

  /** Records {@code groupIds}, unless groups have been recorded since the last reboot. */
  synchronized void recordGroups(Collection<GroupId> groupIds) {
    if (loadGroupNames() != null) {
      return;
    }
    List<String> names = groupIds.stream().map(GroupId::name).toList();
    groupNames = Set.copyOf(names);
    try {
      if (file != null) {
        DurableFiles.writeAtomically(file, String.join("\n", names).getBytes(UTF_8));
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot record the existing groups in {}: {}", file, e.toString());
    }
  }

  /** Returns whether {@code groupId} is known to have been created since the last reboot. */
  synchronized boolean isNewGroup(GroupId groupId) {
    Set<String> names = loadGroupNames();
    return names != null && !names.contains(groupId.name());
  }

  private @Nullable Set<String> loadGroupNames() {
    try {
      if (groupNames == null && file != null) {
        groupNames = Set.copyOf(Files.readAllLines(file));
      }
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      LOGGER.warn("Cannot read the existing groups from {}: {}", file, e.toString());
    }
    return groupNames;
  }
}
