package com.kavra.search.model.ranking;

/** A feature set or a model, as a node holds it in memory. Immutable. */
public sealed interface RankingDefinition permits FeatureSet, RankingModel {
  FeatureSet getFeatureSet();

  long estimateMemoryBytes();
}
