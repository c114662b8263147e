package com.kavra.search.engine.analysis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;

/** The built-in and custom analyzers of an index. Immutable and thread-safe. */
public final class IndexAnalyzers {
  private static final List<String> BUILT_IN_NAMES =
      List.of("standard", "simple", "whitespace", "keyword", "stop", "english");

  private static final IndexAnalyzers BUILT_IN = new IndexAnalyzers(AnalysisSettings.EMPTY);

  /** Keyed by identity, since comparing long synonym lists on every search would be slow. */
  private static final LoadingCache<AnalysisSettings, IndexAnalyzers> INSTANCES =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(IndexAnalyzers::new);

  private final Map<String, Definition> filterDefinitions;
  private final Map<String, TextAnalyzer> analyzers = new HashMap<>();

  private IndexAnalyzers(AnalysisSettings settings) {
    filterDefinitions = settings.filters();
    filterDefinitions.keySet().forEach(name -> createChain("standard", List.of(name)).close());
    for (String name : BUILT_IN_NAMES) {
      analyzers.put(name, createAnalyzer(ComponentParameters.ofType(describe(name), name)));
    }
    settings
        .analyzers()
        .forEach(
            (name, definition) ->
                analyzers.put(
                    name, createAnalyzer(new ComponentParameters(describe(name), definition))));
    analyzers.putIfAbsent(AnalysisSettings.DEFAULT_ANALYZER_NAME, getAnalyzer("standard"));
  }

  /** Returns the analyzers that {@code settings} defines, or throws a 400 if it is invalid. */
  public static IndexAnalyzers forSettings(AnalysisSettings settings) {
    return settings.analyzers().isEmpty() && settings.filters().isEmpty()
        ? BUILT_IN
        : INSTANCES.get(settings);
  }

  /** Throws a 400 if the analysis settings are invalid or a field names an unknown analyzer. */
  public static void validate(Mapping mapping, AnalysisSettings settings) {
    IndexAnalyzers analyzers = forSettings(settings);
    for (FieldMapping field : mapping.getFields()) {
      for (String name : List.of(field.getAnalyzerName(), field.getSearchAnalyzerName())) {
        if (!analyzers.analyzers.containsKey(name)) {
          throw ErrorType.MAPPER_PARSING.createException(
              "analyzer [%s] of field [%s] is neither built in nor defined in index.analysis",
              name, field.name());
        }
      }
    }
  }

  /** Returns the analyzer for the values of {@code field}; {@code keyword} unless it is text. */
  public TextAnalyzer getIndexAnalyzer(FieldMapping field) {
    return getAnalyzer(field.type() == FieldType.TEXT ? field.getAnalyzerName() : "keyword");
  }

  /** Returns the analyzer for query text on {@code field}. */
  public TextAnalyzer getSearchAnalyzer(FieldMapping field) {
    if (field.type() != FieldType.TEXT) {
      return getAnalyzer("keyword");
    }
    boolean hasOwnAnalyzer =
        field.options().analyzer() != null || field.options().searchAnalyzer() != null;
    TextAnalyzer defaultAnalyzer = hasOwnAnalyzer ? null : analyzers.get("default_search");
    return defaultAnalyzer != null ? defaultAnalyzer : getAnalyzer(field.getSearchAnalyzerName());
  }

  /** Returns a built-in or custom analyzer, or throws a 400. */
  public TextAnalyzer getAnalyzer(String name) {
    TextAnalyzer analyzer = analyzers.get(name);
    if (analyzer == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "unknown analyzer [%s]; expected one of %s", name, new TreeSet<>(analyzers.keySet()));
    }
    return analyzer;
  }

  /**
   * Returns the tokens of an unnamed analyzer, for {@code _analyze}.
   *
   * @param filters each is a definition, or has only a {@code type} that names a filter
   */
  public List<Token> listTokens(
      String tokenizerName, List<Definition> filters, List<String> texts) {
    List<ComponentParameters> parameters = new ArrayList<>();
    for (Definition filter : filters) {
      String type = filter.getValue("type", "");
      parameters.add(
          filter.parameters().size() == 1
              ? resolveFilter(type)
              : new ComponentParameters("filter [" + type + "]", filter));
    }
    try (Analyzer chain = buildChain(tokenizerName, parameters)) {
      return new TextAnalyzer(chain, /* isPlainStandard= */ false).listTokens(texts);
    }
  }

  private TextAnalyzer createAnalyzer(ComponentParameters parameters) {
    String type = parameters.getString("type", "custom");
    switch (type) {
      case "custom" -> parameters.checkSupported("tokenizer", "filter");
      case "standard", "stop", "english" -> parameters.checkSupported("stopwords");
      default -> parameters.checkSupported();
    }
    if (type.equals("standard") && !parameters.hasParameter("stopwords")) {
      return new TextAnalyzer(
          new AnalysisChain("standard", List.of(LowerCaseFilter::new)),
          /* isPlainStandard= */ true);
    }
    UnaryOperator<TokenStream> stopFilter = TokenFilters.createStopFilter(parameters);
    Analyzer chain =
        switch (type) {
          case "custom" -> {
            if (!parameters.hasParameter("tokenizer")) {
              throw parameters.createError("[tokenizer] is required");
            }
            yield createChain(
                parameters.getString("tokenizer", ""), parameters.getStrings("filter"));
          }
          case "standard" ->
              new AnalysisChain("standard", List.of(LowerCaseFilter::new, stopFilter));
          case "simple" -> new AnalysisChain("letter", List.of(LowerCaseFilter::new));
          case "stop" -> new AnalysisChain("letter", List.of(LowerCaseFilter::new, stopFilter));
          case "whitespace", "keyword" -> new AnalysisChain(type, List.of());
          case "english" ->
              new AnalysisChain(
                  "standard",
                  List.of(
                      EnglishPossessiveFilter::new,
                      LowerCaseFilter::new,
                      stopFilter,
                      PorterStemFilter::new));
          default ->
              throw parameters.createError(
                  "unsupported type [" + type + "]; expected custom or one of " + BUILT_IN_NAMES);
        };
    return new TextAnalyzer(chain, /* isPlainStandard= */ false);
  }

  private Analyzer createChain(String tokenizerName, List<String> filterNames) {
    return buildChain(tokenizerName, filterNames.stream().map(this::resolveFilter).toList());
  }

  private ComponentParameters resolveFilter(String name) {
    String description = "filter [" + name + "]";
    Definition definition = filterDefinitions.get(name);
    return definition == null
        ? ComponentParameters.ofType(description, name)
        : new ComponentParameters(description, definition);
  }

  private static Analyzer buildChain(String tokenizerName, List<ComponentParameters> definitions) {
    List<UnaryOperator<TokenStream>> filters = new ArrayList<>();
    // As in OpenSearch, synonym rules pass through the earlier filters, except other synonyms.
    List<UnaryOperator<TokenStream>> ruleFilters = new ArrayList<>();
    for (ComponentParameters definition : definitions) {
      UnaryOperator<TokenStream> filter =
          TokenFilters.createFilter(
              definition, () -> new AnalysisChain(tokenizerName, ruleFilters));
      filters.add(filter);
      String type = definition.getString("type", "");
      if (type.equals("asciifolding")) {
        // A rule cannot have two tokens at one position, which preserve_original would produce.
        ruleFilters.add(ASCIIFoldingFilter::new);
      } else if (!type.startsWith("synonym")) {
        ruleFilters.add(filter);
      }
    }
    return new AnalysisChain(tokenizerName, filters);
  }

  private static String describe(String analyzerName) {
    return "analyzer [" + analyzerName + "]";
  }
}
