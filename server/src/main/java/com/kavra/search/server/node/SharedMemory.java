package com.kavra.search.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import com.kavra.search.model.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The memory in which a node keeps what must outlive its process, but is not part of its disk. */
final class SharedMemory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemory.class);
  static final Path ROOT = Path.of("/dev/shm");

  private SharedMemory() {}

  /**
   * Creates the node's private directory in {@code root} if necessary, and returns it, or null if
   * that fails. A copy of {@code dataDirectory} gets another one.
   */
  static @Nullable Path openDirectory(Path root, Path dataDirectory, NodeId nodeId) {
    try {
      String pathHash =
          Hashing.murmur3_32_fixed()
              .hashString(dataDirectory.toRealPath().toString(), UTF_8)
              .toString();
      Path directory = root.resolve("kavra-%s-%s".formatted(nodeId, pathHash));
      if (Files.notExists(directory, NOFOLLOW_LINKS)) {
        Files.createDirectory(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      }
      // Any user can create the directory, but only its owner can set its permissions.
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
        throw new NotDirectoryException(directory.toString());
      }
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      return directory;
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot use {}. After each restart, this node will wait for the other voters of its shards: {}",
          root,
          e.toString());
      return null;
    }
  }
}
