package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** The directories of {@code path.repo}, outside which a node opens no repository. */
public record RepositoryRoots(List<Path> directories) {

  /** Returns the directory of a repository. A relative location is under the first root. Blocks. */
  Path resolveDirectory(RepositoryInfo info) throws IOException {
    String location = info.getLocation();
    if (!directories.isEmpty() && location.indexOf(0) < 0) {
      Path path = resolveLinks(directories.getFirst().resolve(location));
      for (Path root : directories) {
        if (path.startsWith(resolveLinks(root))) {
          return path;
        }
      }
    }
    throw ErrorType.INVALID_REPOSITORY.createException(
        "location [%s] of repository [%s] is outside the node setting path.repo, which is %s",
        location, info.name(), directories);
  }

  /** Returns the same string for all spellings of a location. It follows no symbolic link. */
  String normalizeLocation(RepositoryInfo info) {
    return directories.isEmpty()
        ? info.getLocation()
        : directories
            .getFirst()
            .resolve(info.getLocation())
            .toAbsolutePath()
            .normalize()
            .toString();
  }

  /** Like {@link Path#toRealPath}, for a path whose end need not exist. */
  private static Path resolveLinks(Path path) throws IOException {
    Path normalized = path.toAbsolutePath().normalize();
    Path parent = normalized.getParent();
    return parent == null || Files.exists(normalized, LinkOption.NOFOLLOW_LINKS)
        ? normalized.toRealPath()
        : resolveLinks(parent).resolve(normalized.getFileName());
  }
}
