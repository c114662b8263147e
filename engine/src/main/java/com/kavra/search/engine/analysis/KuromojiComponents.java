package com.kavra.search.engine.analysis;

import java.io.Reader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cjk.CJKWidthCharFilter;
import org.apache.lucene.analysis.ja.JapaneseAnalyzer;
import org.apache.lucene.analysis.ja.JapaneseBaseFormFilter;
import org.apache.lucene.analysis.ja.JapaneseKatakanaStemFilter;
import org.apache.lucene.analysis.ja.JapanesePartOfSpeechStopFilter;
import org.apache.lucene.analysis.util.CSVUtil;

/** The components of OpenSearch's {@code analysis-kuromoji} plugin, for Japanese. */
final class KuromojiComponents {
  static final String JAPANESE_STOP_WORDS = "_japanese_";

  private static final String RULES = "user_dictionary_rules";
  private static final int MAX_DICTIONARY_CHAR_COUNT = 1_000_000;
  private static final int RULE_COLUMN_COUNT = 4;

  /** The tokenizer compares up to this many characters at each offset of a text. */
  private static final int MAX_RULE_LENGTH = 255;

  private KuromojiComponents() {}

  /**
   * Returns the chain of {@link JapaneseAnalyzer}, within the limits of an {@link AnalysisChain}.
   */
  static Analyzer createAnalyzer(ComponentParameters parameters) {
    return new AnalysisChain(
        List.of(CJKWidthCharFilter::new),
        translateTokenizerParameters(parameters)
            .acceptNames("stopwords")
            .createTokenizer("japanese"),
        List.of(
            JapaneseBaseFormFilter::new,
            stream ->
                new JapanesePartOfSpeechStopFilter(stream, JapaneseAnalyzer.getDefaultStopTags()),
            createStopFilter(parameters),
            JapaneseKatakanaStemFilter::new,
            LowerCaseFilter::new),
        new AnalysisChain.Normalization(
            List.of(CJKWidthCharFilter::new), List.of(LowerCaseFilter::new)));
  }

  static Supplier<Tokenizer> createTokenizer(ComponentParameters parameters) {
    return translateTokenizerParameters(parameters)
        .passBooleans("discard_punctuation")
        .passBoolean("discard_compound_token", "discardCompoundToken")
        .createTokenizer("japanese");
  }

  static UnaryOperator<Reader> createCharFilter(ComponentParameters parameters) {
    return new FactoryArguments(parameters)
        .passBooleans("normalize_kanji", "normalize_kana")
        .createCharFilter("japaneseIterationMark");
  }

  static UnaryOperator<TokenStream> createFilter(ComponentParameters parameters) {
    FactoryArguments arguments = new FactoryArguments(parameters);
    return switch (parameters.getType()) {
      case "kuromoji_baseform" -> arguments.createFilter("japaneseBaseForm");
      case "kuromoji_part_of_speech" ->
          arguments.passList("stoptags", "tags").createFilter("japanesePartOfSpeechStop");
      case "kuromoji_readingform" ->
          arguments.passBooleans("use_romaji").createFilter("japaneseReadingForm");
      case "kuromoji_stemmer" ->
          arguments
              .passInt("minimum_length", "minimumLength", 4, Tokenizers.MAX_TOKEN_LENGTH)
              .createFilter("japaneseKatakanaStem");
      default -> {
        parameters.checkSupported("stopwords", "ignore_case");
        yield createStopFilter(parameters);
      }
    };
  }

  private static UnaryOperator<TokenStream> createStopFilter(ComponentParameters parameters) {
    CharArraySet words =
        new CharArraySet(
            parameters.getStrings("stopwords"), parameters.getBoolean("ignore_case", false));
    if (!parameters.hasParameter("stopwords") || words.contains(JAPANESE_STOP_WORDS)) {
      words.addAll(JapaneseAnalyzer.getDefaultStopSet());
    }
    return stream -> new StopFilter(stream, words);
  }

  private static FactoryArguments translateTokenizerParameters(ComponentParameters parameters) {
    var lengths =
        parameters.getStrings(RULES).stream().mapToInt(String::length).summaryStatistics();
    if (lengths.getSum() > MAX_DICTIONARY_CHAR_COUNT || lengths.getMax() > MAX_RULE_LENGTH) {
      throw parameters.createError(
          "[%s] may have at most %d characters, and %d in one rule, got %d and %d"
              .formatted(
                  RULES,
                  MAX_DICTIONARY_CHAR_COUNT,
                  MAX_RULE_LENGTH,
                  lengths.getSum(),
                  lengths.getMax()));
    }
    Set<String> seenRules = new HashSet<>();
    for (String rule : parameters.getStrings(RULES)) {
      checkColumnCount(parameters, rule);
      // Lucene reports a repeated rule by an exception without a message.
      if (!rule.isBlank() && !rule.startsWith("#") && !seenRules.add(rule)) {
        throw parameters.createError("[%s] has the rule [%s] twice".formatted(RULES, rule));
      }
    }
    return new FactoryArguments(parameters)
        .acceptNames("mode")
        .setArgument("mode", parameters.getChoice("mode", "search", "normal", "extended"))
        .passLines(RULES, "userDictionary");
  }

  /** Lucene reports a missing column only as an index that is out of bounds. */
  private static void checkColumnCount(ComponentParameters parameters, String rule) {
    if (!rule.isBlank()
        && !rule.startsWith("#")
        && CSVUtil.parse(rule).length < RULE_COLUMN_COUNT) {
      throw parameters.createError(
          "a rule in [%s] must have the form [text,segments,readings,part of speech], got [%s]"
              .formatted(RULES, rule));
    }
  }
}
