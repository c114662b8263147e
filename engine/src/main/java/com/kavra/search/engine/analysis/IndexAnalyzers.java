package com.kavra.search.engine.analysis;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.AnalyzerSizes;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.OutOfMemoryHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The built-in and custom analyzers and normalizers of an index. Immutable and thread-safe. */
public final class IndexAnalyzers {
  private static final Definition KEYWORD = Definition.ofType("keyword");
  private static final Map<String, Definition> BUILT_IN_NORMALIZERS =
      Map.of("lowercase", new Definition(new TreeMap<>(Map.of("filter", List.of("lowercase")))));
  private static final IndexAnalyzers BUILT_IN = new IndexAnalyzers(AnalysisSettings.EMPTY);

  /** Keyed by identity, since comparing long synonym lists on every search would be slow. */
  private static final LoadingCache<AnalysisSettings, IndexAnalyzers> INSTANCES =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(IndexAnalyzers::new);

  private static final long MAX_CONCURRENT_BUILD_BYTES = 256 << 10;

  /**
   * A build takes several times the heap of its result, and a restart opens all indices at once.
   */
  @VisibleForTesting static final Object LARGE_BUILD_LOCK = new OutOfMemoryHandler.StatelessLock();

  private final Map<String, TextAnalyzer> analyzers = new HashMap<>();
  private final Map<String, TextAnalyzer> normalizers = new HashMap<>();

  private IndexAnalyzers(AnalysisSettings settings) {
    // A component is validated even if no analyzer uses it.
    for (String name : settings.charFilters().keySet()) {
      validateChain(
          ChainDefinition.resolve(settings, List.of(Definition.ofType(name)), KEYWORD, List.of()));
    }
    for (String name : settings.tokenizers().keySet()) {
      validateChain(
          ChainDefinition.resolve(settings, List.of(), Definition.ofType(name), List.of()));
    }
    for (String name : settings.filters().keySet()) {
      validateChain(ChainDefinition.resolveFilter(settings, name));
    }
    settings
        .analyzers()
        .forEach(
            (name, definition) -> analyzers.put(name, createAnalyzer(settings, name, definition)));
    TextAnalyzer standard =
        settings.hasVersion3Rules()
            ? requireNonNull(BuiltInAnalyzers.findAnalyzer("standard"))
            : getAnalyzer("standard");
    analyzers.putIfAbsent(AnalysisSettings.DEFAULT_ANALYZER_NAME, standard);
    BUILT_IN_NORMALIZERS.forEach(
        (name, _) ->
            normalizers.put(name, createNormalizer(settings, name, Definition.ofType(name))));
    settings
        .normalizers()
        .forEach(
            (name, definition) ->
                normalizers.put(name, createNormalizer(settings, name, definition)));
  }

  /** Returns the analyzers that {@code settings} defines, or throws a 400 if it is invalid. */
  public static IndexAnalyzers forSettings(AnalysisSettings settings) {
    IndexAnalyzers built = settings.isEmpty() ? BUILT_IN : INSTANCES.getIfPresent(settings);
    if (built != null) {
      return built;
    }
    if (AnalyzerSizes.estimateFilterBytes(settings) + SynonymSizes.measureExpansionBytes(settings)
        <= MAX_CONCURRENT_BUILD_BYTES) {
      return INSTANCES.get(settings);
    }
    synchronized (LARGE_BUILD_LOCK) {
      return INSTANCES.get(settings);
    }
  }

  /** Throws a 400 if the analysis settings are invalid or a field names an unknown analyzer. */
  public static void validate(Mapping mapping, AnalysisSettings settings) {
    IndexAnalyzers analyzers = forSettings(settings);
    for (FieldMapping field :
        Iterables.concat(mapping.getVisibleFields(), mapping.getOptions().listSampleFields())) {
      try {
        analyzers.getIndexAnalyzer(field);
        analyzers.getSearchAnalyzer(field);
        analyzers.getPhraseAnalyzer(field);
        settings.resolveSimilarity(field);
      } catch (KavraException e) {
        throw ErrorType.MAPPER_PARSING.createException(
            "field [%s]: %s", field.name(), e.getMessage());
      }
    }
  }

  /** Like {@link #validate}, and throws a 400 if a field's values would be indexed differently. */
  public static void validateChange(
      Mapping mapping, AnalysisSettings current, AnalysisSettings changed) {
    for (FieldMapping field : mapping.getVisibleFields()) {
      if (forSettings(current).findIndexAnalyzer(field).isPresent()
          && !describeIndexing(field, current).equals(describeIndexing(field, changed))) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "index.analysis can change only what is used for searching, but this changes how field [%s] is indexed;"
                + " put synonyms in its [search_analyzer]",
            field.name());
      }
    }
    validate(mapping, changed);
  }

  /**
   * Returns the tokens of an unnamed analyzer, for {@code _analyze}. Each component is a
   * definition, or has only a {@code type} that names one.
   */
  public static List<Token> listTokens(
      AnalysisSettings settings,
      List<Definition> charFilters,
      Definition tokenizer,
      List<Definition> filters,
      List<String> texts) {
    charFilters.forEach(filter -> reserveComponent(filter, settings.charFilters()));
    reserveComponent(tokenizer, settings.tokenizers());
    filters.forEach(filter -> reserveComponent(filter, settings.filters()));
    TextAnalyzer analyzer =
        ChainDefinition.resolve(settings, charFilters, tokenizer, filters).createAnalyzer();
    try (Analyzer _ = analyzer.getLuceneAnalyzer()) {
      return analyzer.listTokens(texts);
    }
  }

  /**
   * Returns the analyzer for the values of {@code field}. Unless it is text, that gives one token.
   */
  public TextAnalyzer getIndexAnalyzer(FieldMapping field) {
    String name = field.options().getNormalizer();
    if (name == null) {
      return getAnalyzer(field.type() == FieldType.TEXT ? field.getAnalyzerName() : "keyword")
          .adaptToField(field);
    }
    return requireDefined(normalizers.get(name), "normalizer", name);
  }

  /**
   * Like {@link #getIndexAnalyzer}, but empty if that is undefined. Release 0.2.0 logged such
   * fields for restored indices. They have no terms.
   */
  public Optional<TextAnalyzer> findIndexAnalyzer(FieldMapping field) {
    try {
      return Optional.of(getIndexAnalyzer(field));
    } catch (KavraException _) {
      return Optional.empty();
    }
  }

  /** Returns the analyzer for query text on {@code field}. */
  public TextAnalyzer getSearchAnalyzer(FieldMapping field) {
    if (field.type() != FieldType.TEXT) {
      return getIndexAnalyzer(field);
    }
    TextAnalyzer defaultAnalyzer = findDefaultAnalyzer(field, "default_search");
    return (defaultAnalyzer != null ? defaultAnalyzer : getAnalyzer(field.getSearchAnalyzerName()))
        .adaptToField(field);
  }

  /** Returns the analyzer for query text on an unmapped field. */
  public TextAnalyzer getDefaultSearchAnalyzer() {
    return analyzers.getOrDefault(
        "default_search", getAnalyzer(AnalysisSettings.DEFAULT_ANALYZER_NAME));
  }

  /** Returns the analyzer for a phrase on {@code field}. */
  public TextAnalyzer getPhraseAnalyzer(FieldMapping field) {
    String name = field.options().getSearchQuoteAnalyzer();
    if (name != null) {
      return getAnalyzer(name).adaptToField(field);
    }
    TextAnalyzer defaultAnalyzer = findDefaultAnalyzer(field, "default_search_quoted");
    return defaultAnalyzer != null ? defaultAnalyzer.adaptToField(field) : getSearchAnalyzer(field);
  }

  /** Returns the index's analyzer {@code name}, if {@code field} is text and names no analyzer. */
  private @Nullable TextAnalyzer findDefaultAnalyzer(FieldMapping field, String name) {
    boolean hasOwnAnalyzer =
        field.options().getAnalyzer() != null || field.options().getSearchAnalyzer() != null;
    return hasOwnAnalyzer || field.type() != FieldType.TEXT ? null : analyzers.get(name);
  }

  /** Returns {@code value} after the normalizer of {@code field}, if that has one. */
  public String normalizeValue(FieldMapping field, String value) {
    if (field.options().getNormalizer() == null) {
      return value;
    }
    // As in the index, half a surrogate pair that a filter leaves becomes U+FFFD.
    return new BytesRef(getIndexAnalyzer(field).listTokens(List.of(value)).getFirst().term())
        .utf8ToString();
  }

  /** Returns a built-in or custom analyzer, or throws a 400. */
  public TextAnalyzer getAnalyzer(String name) {
    TextAnalyzer analyzer = analyzers.get(name);
    return analyzer != null
        ? analyzer
        : requireDefined(BuiltInAnalyzers.findAnalyzer(name), "analyzer", name);
  }

  private static void validateChain(ChainDefinition chain) {
    chain.createAnalyzer().getLuceneAnalyzer().close();
  }

  /** Reserves the copy of {@code component}, or of the one that it names, that a request builds. */
  private static void reserveComponent(
      Definition component, Map<String, Definition> definitionsByName) {
    Definition definition =
        ChainDefinition.resolveComponent("component", component, definitionsByName).definition();
    CurrentTask.reserveMemory(
        AnalyzerSizes.estimateCopyBytes(definition) + TableSizes.estimateTableBytes(definition));
  }

  private static TextAnalyzer requireDefined(
      @Nullable TextAnalyzer analyzer, String kind, String name) {
    if (analyzer == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "%s [%s] is neither built in nor defined in index.analysis", kind, name);
    }
    return analyzer;
  }

  /** Returns the definitions that decide which terms {@code field} has. */
  private static List<Object> describeIndexing(FieldMapping field, AnalysisSettings settings) {
    Definition definition = null;
    if (field.type() == FieldType.TEXT) {
      String name = field.getAnalyzerName();
      boolean isImplicit =
          name.equals(AnalysisSettings.DEFAULT_ANALYZER_NAME)
              && !settings.analyzers().containsKey(name);
      definition =
          isImplicit
              ? getBuiltInScope(settings).analyzers().get("standard")
              : settings.analyzers().get(name);
    } else if (field.options().getNormalizer() != null) {
      String name = field.options().getNormalizer();
      return List.of(
          resolveNormalizer(
              settings, settings.normalizers().getOrDefault(name, Definition.ofType(name))));
    }
    return definition == null
        ? List.of()
        : List.of(definition, ChainDefinition.resolve(settings, definition));
  }

  private static TextAnalyzer createAnalyzer(
      AnalysisSettings settings, String name, Definition definition) {
    ComponentParameters parameters = new ComponentParameters("analyzer [" + name + "]", definition);
    if (!parameters.getType().equals("custom")) {
      return BuiltInAnalyzers.createAnalyzer(PluginParameters.applyRules(settings, parameters));
    }
    parameters.checkSupported("char_filter", "tokenizer", "filter");
    parameters.requireStrings("tokenizer");
    return ChainDefinition.resolve(settings, definition).createAnalyzer();
  }

  /** Returns the settings in which the names within a built-in component are resolved. */
  private static AnalysisSettings getBuiltInScope(AnalysisSettings settings) {
    return settings.hasVersion3Rules() ? AnalysisSettings.EMPTY : settings;
  }

  private static ChainDefinition resolveNormalizer(
      AnalysisSettings settings, Definition definition) {
    Definition builtIn = BUILT_IN_NORMALIZERS.get(definition.getValue("type", ""));
    return builtIn == null
        ? ChainDefinition.resolve(settings, definition)
        : ChainDefinition.resolve(getBuiltInScope(settings), builtIn);
  }

  private static TextAnalyzer createNormalizer(
      AnalysisSettings settings, String name, Definition definition) {
    new ComponentParameters("normalizer [" + name + "]", definition)
        .checkSupported("char_filter", "filter");
    ChainDefinition chain = resolveNormalizer(settings, definition);
    for (ComponentParameters filter : chain.filters()) {
      if (!TokenFilters.isNormalizing(filter.getType())) {
        throw filter.createError("normalizer [" + name + "] may not use it");
      }
    }
    return chain.createNormalizer();
  }
}
