package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.LimitRequest.createRead;
import static com.kavra.search.acceptance.limits.LimitRequest.parseChange;
import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Repeats an analysis component, with its parameters at their maximum, over the longest texts. A
 * type without an entry here has its default parameters.
 */
final class AnalysisRequests {
  private static final int LIST_LENGTH = 40_000;

  private static final String GRAMS = "'min_gram': 1, 'max_gram': 32766";
  private static final String COPIES =
      "'pattern': '(w.+)', 'replacement': '" + "$1".repeat(32) + "'";
  private static final String PARTS =
      "'catenate_all': true, 'catenate_words': true, 'preserve_original': true, ";

  /** An element with {@code #} in square brackets stands for a list. */
  private static final Map<String, String> PARAMETERS =
      Map.ofEntries(
          entry("analyzer pattern", "'pattern': ' .*z| ', 'stopwords': ['w#']"),
          entry("analyzer standard", "'max_token_length': 32766, 'stopwords': ['w#']"),
          entry("analyzer english", "'stem_exclusion': ['w#']"),
          entry("char_filter html_strip", "'escaped_tags': ['w#']"),
          entry("char_filter mapping", "'mappings': ['w# => w#w#']"),
          entry("char_filter pattern_replace", COPIES),
          entry("tokenizer char_group", "'tokenize_on_chars': 'whitespace'"),
          entry("tokenizer edge_ngram", GRAMS),
          entry("tokenizer ngram", GRAMS),
          entry("tokenizer pattern", "'pattern': ' .*z| '"),
          entry("tokenizer standard", "'max_token_length': 32766"),
          entry("tokenizer kuromoji_tokenizer", "'user_dictionary_rules': ['w#,w#,w#,n']"),
          entry("filter asciifolding", "'preserve_original': true"),
          entry("filter cjk_bigram", "'output_unigrams': true"),
          entry("filter common_grams", "'common_words': ['w#']"),
          entry("filter dictionary_decompounder", "'max_subword_size': 32, 'word_list': ['w#']"),
          entry("filter edge_ngram", GRAMS),
          entry("filter elision", "'articles': ['w#']"),
          entry("filter fingerprint", "'max_output_size': 32766"),
          entry("filter ja_stop", "'stopwords': ['w#']"),
          entry("filter keep", "'keep_words': ['w#']"),
          entry("filter keyword_marker", "'keywords': ['w#']"),
          entry("filter kuromoji_part_of_speech", "'stoptags': ['w#']"),
          entry("filter ngram", GRAMS),
          entry("filter pattern_capture", "'patterns': '(.)(.)(.*)', 'preserve_original': true"),
          entry("filter pattern_replace", COPIES),
          entry("filter shingle", "'max_shingle_size': 16"),
          entry("filter stemmer_override", "'rules': ['w# => v#']"),
          entry("filter stop", "'stopwords': ['w#']"),
          entry("filter synonym", "'synonyms': ['w#, the v#']"),
          entry("filter synonym_graph", "'synonyms': ['w#, the v#']"),
          entry("filter word_delimiter", PARTS + "'protected_words': ['w#']"),
          entry("filter word_delimiter_graph", PARTS + "'protected_words': ['w#']"));

  private AnalysisRequests() {}

  /** Returns the requests for a {@code subject} such as {@code filter lowercase}. */
  static List<LimitRequest> generateRequests(String subject, boolean isLongRun) {
    String kind = subject.split(" ", 2)[0];
    String type = subject.split(" ", 2)[1];
    boolean hasList = PARAMETERS.getOrDefault(subject, "").contains("#");
    List<LimitRequest> requests = new ArrayList<>();
    String component =
        kind.equals("analyzer")
            ? "'" + type + "'"
            : formatDefinition(subject, type, /* listLength= */ 1);
    requests.add(
        createAnalysis(
            subject,
            LimitRequest.PLAIN_CONTEXT,
            "/_analyze",
            "'" + kind + "': " + component,
            "w0"));
    if (!isLongRun && !PARAMETERS.containsKey(subject)) {
      requests.add(
          createAnalysis(
              subject,
              "longest text",
              "/_analyze",
              formatChain(kind, type, 32),
              generateText(40_000)));
      return requests;
    }
    String definition = formatDefinition(subject, type, LIST_LENGTH);
    String analysis = "'" + kind + "': {'c': " + definition + "}";
    String analyzer =
        kind.equals("analyzer")
            ? ""
            : ", 'analyzer': {'c': {" + formatChain(kind, "c", hasList ? 1 : 100) + "}}";
    requests.add(
        parseChange(
            subject,
            "definition",
            "PUT /words {'settings': {'analysis': {"
                + analysis
                + analyzer
                + "}}, 'mappings': {'properties': {'text': {'type': 'text', 'analyzer': 'c'}}}}"));
    requests.add(
        createAnalysis(
            subject,
            "named 32 times",
            "/words/_analyze",
            formatChain(kind, "c", 32),
            generateText(40_000)));
    if (isLongRun) {
      for (String text :
          List.of(generateText(2_000_000), "é-W1".repeat(500_000), "日本語".repeat(40_000))) {
        String context = "text " + text.substring(0, 4) + " in a ";
        requests.add(
            createRead(
                subject,
                context + "search",
                "/words/_search",
                "{'query': {'match_phrase': {'text': '" + text + "'}}}"));
        requests.add(
            parseChange(
                subject, context + "document", "PUT /words/_doc/1 {'text': '" + text + "'}"));
      }
    }
    requests.add(parseChange(subject, "deletion", "DELETE /words"));
    return requests;
  }

  private static LimitRequest createAnalysis(
      String subject, String context, String path, String chain, String text) {
    return createRead(subject, context, path, "{" + chain + ", 'text': '" + text + "'}");
  }

  private static String formatChain(String kind, String name, int filterCount) {
    return kind.endsWith("filter")
        ? "'tokenizer': 'whitespace', '%s': [%s]"
            .formatted(kind, joinCopies(filterCount, ",", "'" + name + "'"))
        : "'%s': '%s'".formatted(kind, name);
  }

  private static String formatDefinition(String subject, String type, int listLength) {
    String parameters = PARAMETERS.get(subject);
    if (parameters == null) {
      return "{'type': '" + type + "'}";
    }
    int listOffset = parameters.lastIndexOf('[') + 1;
    if (parameters.contains("#")) {
      String element = parameters.substring(listOffset, parameters.length() - 1);
      parameters = parameters.substring(0, listOffset) + joinCopies(listLength, ",", element) + "]";
    }
    return "{'type': '" + type + "', " + parameters + "}";
  }

  /** Returns many short words, and then a long one. */
  private static String generateText(int length) {
    return joinCopies(length / 24, " ", "w# <b>é/日本") + " " + "W-x/".repeat(length / 16);
  }
}
