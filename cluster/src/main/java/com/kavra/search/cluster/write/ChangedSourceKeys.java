package com.kavra.search.cluster.write;

import com.google.common.collect.Sets;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.script.UpdateScript;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The top-level keys of {@code _source} whose values a pending mapping indexes differently.
 * Searches use the published mapping, and a shard checks a script's result only against the pending
 * one, so a script that may store such a value waits for the publication.
 */
record ChangedSourceKeys(Set<String> keys) {
  static ChangedSourceKeys compute(Mapping published, Mapping pending) {
    Set<String> keys = new HashSet<>();
    Sets.symmetricDifference(Set.copyOf(published.getFields()), Set.copyOf(pending.getFields()))
        .forEach(field -> keys.add(getTopLevelKey(field.getSourcePath())));
    pending.getObjects().stream()
        .filter(object -> isAddedOrAltered(object, published.findObject(object.path())))
        .forEach(object -> keys.add(getTopLevelKey(object.path())));
    // A copied value is not copied again, so one pass suffices.
    Set<String> targetKeys = Set.copyOf(keys);
    pending.getFields().stream()
        .filter(
            field ->
                field.options().getCopyTargets().stream()
                    .anyMatch(target -> targetKeys.contains(getTopLevelKey(target))))
        .forEach(field -> keys.add(getTopLevelKey(field.getSourcePath())));
    return new ChangedSourceKeys(Set.copyOf(keys));
  }

  /** Returns whether {@code action} has a script that may store a value under one of the keys. */
  boolean mayBeSetByScript(WriteAction action) {
    if (keys.isEmpty() || !(action instanceof WriteAction.ScriptedUpdate update)) {
      return false;
    }
    // The coordinator does not validate the document of a scripted upsert.
    return update.isScriptedUpsert()
        || UpdateScript.decodeProgram(update.program()).resolveSourcePaths(update.params()).stream()
            .anyMatch(this::mayInclude);
  }

  /** An empty {@code path} stands for the whole source. */
  private boolean mayInclude(List<String> path) {
    return path.isEmpty() || keys.contains(getTopLevelKey(path.getFirst()));
  }

  private static boolean isAddedOrAltered(
      ObjectMapping pending, @Nullable ObjectMapping published) {
    return published == null || !Objects.equals(pending.nesting(), published.nesting());
  }

  private static String getTopLevelKey(String dottedPath) {
    int dotIndex = dottedPath.indexOf('.');
    return dotIndex < 0 ? dottedPath : dottedPath.substring(0, dotIndex);
  }
}
