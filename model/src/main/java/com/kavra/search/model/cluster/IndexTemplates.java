package com.kavra.search.model.cluster;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.IndexTemplate.Kind;
import com.kavra.search.model.codec.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The templates of one cluster map, and what they give a new index. Immutable. */
public final class IndexTemplates {
  private static final Codec<IndexTemplate> CODEC = Codec.ofRecord(IndexTemplate.class);

  /** Keyed by identity. */
  private static final LoadingCache<IndexTemplate, Long> FINGERPRINTS =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(
              CacheLoader.from(
                  template ->
                      Hashing.farmHashFingerprint64().hashBytes(CODEC.encode(template)).asLong()));

  private final Map<IndexTemplate.Key, IndexTemplate> templates;
  private final FeatureVersion featureVersion;

  IndexTemplates(Map<IndexTemplate.Key, IndexTemplate> templates, FeatureVersion featureVersion) {
    this.templates = templates;
    this.featureVersion = featureVersion;
  }

  public Collection<IndexTemplate> listAll() {
    return templates.values();
  }

  /** Returns the templates of {@code kind} whose name matches {@code namePattern}. */
  public List<IndexTemplate> findByName(Kind kind, String namePattern) {
    return listAll().stream()
        .filter(
            template ->
                template.key().kind() == kind
                    && NamePatterns.matches(namePattern, template.key().name()))
        .toList();
  }

  /** Returns {@code requested}, completed by the templates that match {@code indexName}. */
  public IndexDefinition applyTemplates(String indexName, IndexDefinition requested) {
    List<IndexTemplate> layers = selectLayers(indexName);
    return layers.isEmpty()
        ? requested
        : mergeLayers(layers)
            .expandAliasNames(indexName)
            .applyOverrides(requested, getOverlay(layers));
  }

  /**
   * Returns the definition of {@code template} with its components, or throws a 400 if one is
   * missing.
   */
  public IndexDefinition composeDefinition(IndexTemplate template) {
    return mergeLayers(listLayers(template));
  }

  public boolean hasMatch(String indexName) {
    return !selectLayers(indexName).isEmpty();
  }

  /** Returns a hash of the templates that apply to {@code indexName}, or 0 if none does. */
  public long computeHash(String indexName) {
    List<IndexTemplate> layers = selectLayers(indexName);
    var hasher = Hashing.farmHashFingerprint64().newHasher();
    for (IndexTemplate layer : layers) {
      // The hasher buffers its input, in which one component can occur 100 times.
      if (featureVersion.isAtLeast(FeatureVersion.V5)) {
        hasher.putLong(FINGERPRINTS.getUnchecked(layer));
      } else {
        hasher.putBytes(CODEC.encode(layer));
      }
    }
    return layers.isEmpty() ? 0 : hasher.hash().asLong();
  }

  /** Returns the templates that apply, lowest precedence first. */
  private List<IndexTemplate> selectLayers(String indexName) {
    List<IndexTemplate> composable = findMatches(Kind.COMPOSABLE, indexName);
    return composable.isEmpty()
        ? findMatches(Kind.LEGACY, indexName)
        : listLayers(composable.getLast());
  }

  private List<IndexTemplate> findMatches(Kind kind, String indexName) {
    return findByName(kind, "*").stream()
        .filter(template -> template.matchesName(indexName))
        .sorted(
            Comparator.comparingLong(IndexTemplate::getEffectivePriority)
                .thenComparing(template -> template.key().name()))
        .toList();
  }

  private List<IndexTemplate> listLayers(IndexTemplate template) {
    return Stream.concat(listComponents(template).stream(), Stream.of(template)).toList();
  }

  /** Returns the components of {@code template} in order, or throws a 400 if one is missing. */
  public List<IndexTemplate> listComponents(IndexTemplate template) {
    List<IndexTemplate> layers = new ArrayList<>();
    for (String name : template.componentNames()) {
      IndexTemplate component = templates.get(new IndexTemplate.Key(Kind.COMPONENT, name));
      if (component == null) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "index template [%s] requires component template [%.255s]",
            template.key().name(), name);
      }
      layers.add(component);
    }
    return layers;
  }

  private static IndexDefinition mergeLayers(List<IndexTemplate> layers) {
    return layers.stream()
        .map(IndexTemplate::toDefinition)
        .reduce(
            IndexDefinition.EMPTY, (base, next) -> base.applyOverrides(next, getOverlay(layers)));
  }

  private static MappingOverlay getOverlay(List<IndexTemplate> layers) {
    return layers.getLast().key().kind() == Kind.LEGACY
        ? MappingOverlay.LEGACY
        : MappingOverlay.COMPOSABLE;
  }
}
