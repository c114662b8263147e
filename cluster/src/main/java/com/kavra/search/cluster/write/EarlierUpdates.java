package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.document.UnmappedPaths;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.script.UpdateScript;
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
  private @Nullable PendingWrite firstUnansweredUpdate;
  private @Nullable PendingWrite firstUnansweredScript;

  void addUpdate(PendingWrite update) {
    if (update.requiredMapping == null) {
      firstUnansweredUpdate = requireNonNullElse(firstUnansweredUpdate, update);
      if (isScript(update)) {
        firstUnansweredScript = requireNonNullElse(firstUnansweredScript, update);
      }
    }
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

  /**
   * Returns an update whose shard may yet ask for a field that {@code write} requires with another
   * type. The stored documents of two partial updates have no order.
   */
  @Nullable PendingWrite findUpdateWithUnknownFields(PendingWrite write) {
    return isScript(write) ? firstUnansweredUpdate : firstUnansweredScript;
  }

  /** Returns a script that may yet add any field. */
  @Nullable PendingWrite findUnansweredScript() {
    return firstUnansweredScript;
  }

  /**
   * Returns whether {@code write} is a client's script that may add a field to {@code mapping},
   * which only its shard can tell. The documents of a job have no order.
   */
  static boolean mayAddFields(PendingWrite write, Mapping mapping) {
    if (!(write.request.action() instanceof WriteAction.ScriptedUpdate update)
        || write.request.indexId() != null
        || !write.isUnfinishedUpdate()) {
      return false;
    }
    return (update.isScriptedUpsert()
            && update.upsert() != null
            && !UnmappedPaths.collectPaths(mapping, update.upsert()).isEmpty())
        || UpdateScript.decodeProgram(update.program()).getSourcePaths().stream()
            .anyMatch(path -> mapping.findField(String.join(".", path)) == null);
  }

  static boolean isScript(PendingWrite write) {
    return write.request.action() instanceof WriteAction.ScriptedUpdate;
  }
}
