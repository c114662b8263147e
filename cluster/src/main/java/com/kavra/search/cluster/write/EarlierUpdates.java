package com.kavra.search.cluster.write;

import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished updates before a write, whose stored documents may have values in its new fields.
 */
final class EarlierUpdates {
  private final Map<String, PendingWrite> updatesByStoredPath = new HashMap<>();
  private @Nullable PendingWrite firstUpdateWithUnknownPaths;

  void addUpdate(PendingWrite update) {
    if (update.storedPaths != null) {
      update.storedPaths.forEach(path -> updatesByStoredPath.putIfAbsent(path, update));
    } else if (firstUpdateWithUnknownPaths == null) {
      firstUpdateWithUnknownPaths = update;
    }
  }

  /** Returns an update that must end before {@code mapping} becomes {@code extended}, if any. */
  @Nullable PendingWrite findAffectedUpdate(Mapping mapping, Mapping extended) {
    if (firstUpdateWithUnknownPaths != null) {
      return firstUpdateWithUnknownPaths;
    }
    return Stream.concat(
            extended.getFields().stream().skip(mapping.getFields().size()).map(FieldMapping::name),
            extended.getObjects().stream()
                .skip(mapping.getObjects().size())
                .map(ObjectMapping::path))
        .map(updatesByStoredPath::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
