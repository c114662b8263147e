package com.kavra.search.engine.analysis;

import com.google.common.base.CaseFormat;
import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/** Builds token filters from their OpenSearch definitions. */
final class TokenFilters {
  private static final int MAX_SHINGLE_SIZE = 16;
  private static final int MAX_SUBWORD_LENGTH = 32;

  /** The types without parameters whose name, less its underscores, is that of a Lucene factory. */
  private static final Pattern PLAIN_TYPE =
      Pattern.compile(
          "\\w+_(normalization|stem)|apostrophe|cjk_width|classic|decimal_digit|flatten_graph"
              + "|keyword_repeat|kstem|remove_duplicates|scandinavian_folding|trim|uppercase");

  /** The types that turn each token into one token, whatever it is, which a normalizer may use. */
  private static final Pattern NORMALIZING_TYPE =
      Pattern.compile(
          "\\w+_normalization|asciifolding|cjk_width|decimal_digit|elision|lowercase|pattern_replace"
              + "|scandinavian_folding|trim|truncate|uppercase|icu_normalizer|icu_folding");

  /** The types that put several tokens at one position. */
  private static final Pattern STACKING_TYPE =
      Pattern.compile(
          "(synonym|word_delimiter)(_graph)?|(edge_)?ngram|shingle|common_grams|keyword_repeat|dictionary_decompounder|pattern_capture");

  private static final Map<String, String> STEMMER_FACTORIES =
      Map.of(
          "english",
          "porterStem",
          "porter",
          "porterStem",
          "light_english",
          "kStem",
          "kstem",
          "kStem",
          "possessive_english",
          "englishPossessive",
          "portuguese_rslp",
          "portugueseStem");

  private TokenFilters() {}

  static boolean isNormalizing(String type) {
    return NORMALIZING_TYPE.matcher(type).matches();
  }

  /** Returns {@code filter}, with a limit on its input if its {@code type} retains tokens. */
  static UnaryOperator<TokenStream> boundMemory(
      String type, boolean hasVersion3Rules, UnaryOperator<TokenStream> filter) {
    return switch (type) {
      case "flatten_graph", "unique", "remove_duplicates" ->
          stream -> filter.apply(ExpansionMeter.meterRetainedTokens(stream));
      case "word_delimiter", "word_delimiter_graph" ->
          stream -> filter.apply(ExpansionMeter.meterSplitTokens(stream, 1));
      case "dictionary_decompounder" ->
          stream ->
              filter.apply(
                  ExpansionMeter.meterSplitTokens(
                      stream, hasVersion3Rules ? MAX_SUBWORD_LENGTH : 1));
      default -> filter;
    };
  }

  static boolean stacksTokens(String type) {
    return STACKING_TYPE.matcher(type).matches();
  }

  /**
   * Returns a factory of the filter, or throws a 400.
   *
   * @param precedingChain supplies the analyzer up to this filter, which synonym rules go through
   */
  static UnaryOperator<TokenStream> createFilter(
      ComponentParameters parameters, boolean hasVersion3Rules, Supplier<Analyzer> precedingChain) {
    return switch (parameters.getType()) {
      case "stop" -> {
        parameters.checkSupported("stopwords", "ignore_case");
        yield createStopFilter(parameters, "english");
      }
      case "unique" -> {
        parameters.checkSupported("only_on_same_position");
        yield parameters.getBoolean("only_on_same_position", false)
            ? RemoveDuplicatesTokenFilter::new
            : UniqueFilter::new;
      }
      case "stemmer", "snowball" -> createStemmer(parameters, hasVersion3Rules);
      case "dictionary_decompounder" -> createDecompounder(parameters, hasVersion3Rules);
      case "synonym", "synonym_graph" -> SynonymFilters.createFilter(parameters, precedingChain);
      case "ngram" -> GramFilter.createFilter(parameters);
      case "icu_normalizer", "icu_folding" -> IcuComponents.createFilter(parameters);
      case "kuromoji_baseform",
          "kuromoji_part_of_speech",
          "kuromoji_readingform",
          "kuromoji_stemmer",
          "ja_stop" ->
          KuromojiComponents.createFilter(parameters);
      case "pattern_capture" -> PatternComponents.createCaptureFilter(parameters);
      case "keyword_marker" ->
          parameters.hasParameter("keywords_pattern")
              ? PatternComponents.createKeywordMarker(parameters)
              : createFromFactory(parameters);
      case "pattern_replace" -> PatternComponents.createFilter(parameters);
      case "word_delimiter", "word_delimiter_graph" -> createWordDelimiter(parameters);
      default -> createFromFactory(parameters);
    };
  }

  static UnaryOperator<TokenStream> createStopFilter(
      ComponentParameters parameters, String defaultLanguage) {
    CharArraySet words = Language.parseStopWords(parameters, defaultLanguage);
    return stream -> new StopFilter(stream, words);
  }

  private static UnaryOperator<TokenStream> createFromFactory(ComponentParameters parameters) {
    String type = parameters.getType();
    String factoryName =
        switch (type) {
          case "lowercase" -> parameters.getString("language", "") + type;
          case "reverse" -> "reverseString";
          case "limit" -> "limitTokenCount";
          case "keep" -> "keepWord";

          default -> type.replace("_", "");
        };
    FactoryArguments arguments = translateParameters(type, new FactoryArguments(parameters));
    if (arguments == null || !hasFactory(factoryName)) {
      throw parameters.createError("unsupported type [" + type + "]");
    }
    return arguments.createFilter(factoryName);
  }

  private static @Nullable FactoryArguments translateParameters(
      String type, FactoryArguments arguments) {
    int maxLength = Tokenizers.MAX_TOKEN_LENGTH;
    return switch (type) {
      case "reverse" -> arguments;
      case "lowercase" -> arguments.acceptNames("language");
      case "asciifolding" -> arguments.passBooleans("preserve_original");
      case "edge_ngram" ->
          arguments
              .passInt("min_gram", "minGramSize", 1, maxLength)
              .passInt("max_gram", "maxGramSize", 2, maxLength)
              .passBooleans("preserve_original");
      case "shingle" ->
          arguments
              .passInt("min_shingle_size", "minShingleSize", 2, MAX_SHINGLE_SIZE)
              .passInt("max_shingle_size", "maxShingleSize", 2, MAX_SHINGLE_SIZE)
              .passBooleans("output_unigrams", "output_unigrams_if_no_shingles")
              .passStrings("token_separator", "filler_token");
      case "cjk_bigram" -> arguments.passBooleans("output_unigrams");
      case "common_grams" ->
          arguments.passList("common_words", "words").passBooleans("ignore_case");
      case "length" ->
          arguments
              .passInt("min", "min", 0, maxLength)
              .passInt("max", "max", Integer.MAX_VALUE, Integer.MAX_VALUE);
      case "truncate" -> arguments.passInt("length", "prefixLength", 10, maxLength);
      case "limit" ->
          arguments
              .passInt("max_token_count", "maxTokenCount", 1, Integer.MAX_VALUE)
              .passBooleans("consume_all_tokens");
      case "elision" ->
          arguments.passList("articles", "articles").passBoolean("articles_case", "ignoreCase");
      case "keep" ->
          arguments.passList("keep_words", "words").passBoolean("keep_words_case", "ignoreCase");
      case "keyword_marker" ->
          arguments.passList("keywords", "protected").passBooleans("ignore_case");
      case "stemmer_override" -> arguments.passRules("rules", "dictionary", "%s\t%s");
      case "fingerprint" ->
          arguments
              .passStrings("separator")
              .passInt("max_output_size", "maxOutputTokenSize", 255, maxLength);

      default -> PLAIN_TYPE.matcher(type).matches() ? arguments : null;
    };
  }

  private static UnaryOperator<TokenStream> createWordDelimiter(ComponentParameters parameters) {
    FactoryArguments arguments =
        new FactoryArguments(parameters)
            .passFlags("generate_word_parts", "generate_number_parts", "preserve_original")
            .passFlags("catenate_words", "catenate_numbers", "catenate_all")
            .passFlags("split_on_case_change", "split_on_numerics", "stem_english_possessive")
            .passList("protected_words", "protected")
            .passList("type_table", "types");
    return parameters.getType().equals("word_delimiter")
        ? arguments.createFilter("wordDelimiter")
        : arguments
            .passFlags("ignore_keywords")
            .passBooleans("adjust_offsets")
            .createFilter("wordDelimiterGraph");
  }

  private static UnaryOperator<TokenStream> createDecompounder(
      ComponentParameters parameters, boolean hasVersion3Rules) {
    return new FactoryArguments(parameters)
        .passList("word_list", "dictionary")
        .passStrings("min_word_size", "min_subword_size")
        .passInt("max_subword_size", "maxSubwordSize", 15, MAX_SUBWORD_LENGTH)
        .passBoolean("only_longest_match", "onlyLongestMatch")
        .setArgument(
            "onlyLongestMatchIgnoreSubwords",
            !hasVersion3Rules || parameters.getBoolean("only_longest_match", false))
        .createFilter("dictionaryCompoundWord");
  }

  private static UnaryOperator<TokenStream> createStemmer(
      ComponentParameters parameters, boolean hasVersion3Rules) {
    FactoryArguments arguments = new FactoryArguments(parameters).acceptNames("language", "name");
    String language =
        parameters
            .getString("language", parameters.getString("name", "english"))
            .toLowerCase(Locale.ROOT);
    if (language.equals("plural_english")) {
      parameters.checkSupported("language", "name");
      return stream -> new EnglishPluralFilter(stream, hasVersion3Rules);
    }
    if (language.equals("light_nynorsk") || language.equals("minimal_nynorsk")) {
      return arguments
          .setArgument("variant", "nn")
          .createFilter(
              language.startsWith("light") ? "norwegianLightStem" : "norwegianMinimalStem");
    }
    String factoryName =
        STEMMER_FACTORIES.getOrDefault(
            language, language.replaceFirst("(light|minimal)_(.*)", "$2$1") + "Stem");
    // OpenSearch takes Snowball's stemmer for these two, although Lucene has one of its own.
    boolean prefersSnowball =
        parameters.getType().equals("snowball")
            || language.equals("german")
            || language.equals("portuguese");
    if (!prefersSnowball && !language.equals("hunspell") && hasFactory(factoryName)) {
      return arguments.createFilter(factoryName);
    }
    parameters.checkSupported("language", "name");
    String stemmerName =
        switch (language) {
          case "porter2" -> "English";
          // Snowball has merged this variant into its German stemmer.
          case "german2" -> "German";
          default -> CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, language);
        };
    if (SnowballFilter.class.getResource(
            "/org/tartarus/snowball/ext/" + stemmerName + "Stemmer.class")
        == null) {
      throw parameters.createError("unsupported stemmer language [" + language + "]");
    }
    return StemmerInputLimit.limitInput(
        "snowballPorter", stream -> new SnowballFilter(stream, stemmerName));
  }

  private static boolean hasFactory(String name) {
    return TokenFilterFactory.availableTokenFilters().stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Drops each token that occurred before, and leaves no gap in the positions. */
  private static final class UniqueFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private Set<String> seenTerms = new HashSet<>();

    UniqueFilter(TokenStream input) {
      super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
      while (input.incrementToken()) {
        if (seenTerms.add(term.toString())) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void close() throws IOException {
      super.close();
      seenTerms = new HashSet<>();
    }
  }
}
