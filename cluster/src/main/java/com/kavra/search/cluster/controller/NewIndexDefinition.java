package com.kavra.search.cluster.controller;

import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexDefinition;
import com.kavra.search.model.cluster.IndexTemplates;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.scheduler.GuardedStep;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requested definition of an index, and its last completion by templates. Thread-safe. */
final class NewIndexDefinition {
  /**
   * A definition with its templates applied.
   *
   * @param templateHash see {@link IndexTemplates#computeHash}
   */
  record Resolved(
      IndexSettings settings,
      Mapping mapping,
      Map<String, AliasOptions> aliases,
      long templateHash) {}

  private final String name;
  private final IndexDefinition requested;
  private volatile @Nullable Resolved lastResult;

  NewIndexDefinition(String name, IndexDefinition requested) {
    this.name = name;
    this.requested = requested;
  }

  /** Parses the templates of {@code map}, unless the last call had the same ones. */
  Resolved resolveTemplates(ClusterMap map) {
    return GuardedStep.callStep(
        () -> {
          long templateHash = map.getTemplates().computeHash(name);
          Resolved result = lastResult;
          if (result == null || result.templateHash() != templateHash) {
            IndexDefinition definition = map.getTemplates().applyTemplates(name, requested);
            result =
                new Resolved(
                    definition.settings(),
                    MappingParser.parse(definition.mappings()),
                    definition.aliases(),
                    templateHash);
            lastResult = result;
          }
          return result;
        });
  }
}
