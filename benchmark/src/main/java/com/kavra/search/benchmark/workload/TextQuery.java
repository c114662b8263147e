package com.kavra.search.benchmark.workload;

import java.util.List;

/** The scoring clause of a {@link Search}. */
public sealed interface TextQuery {
  /** Appends the clause in the query DSL. */
  void appendJson(StringBuilder json);

  /** How the words of a {@link Words} query must occur. */
  enum Mode {
    /** Every word in the title. */
    ALL_WORDS("{\"match\":{\"title\":{\"operator\":\"and\",\"query\":\"", "\"}}}"),
    /** Any word in the title. */
    ANY_WORD("{\"match\":{\"title\":\"", "\"}}"),
    /** Every word in the title or every word in the description; the better field scores. */
    SEVERAL_FIELDS(
        "{\"multi_match\":{\"fields\":[\"title^"
            + Words.TITLE_BOOST
            + "\",\"description\"],\"operator\":\"and\",\"query\":\"",
        "\"}}"),
    /** Adjacent words in the title. */
    TITLE_PHRASE("{\"match_phrase\":{\"title\":\"", "\"}}"),
    /** Adjacent words in the description. */
    DESCRIPTION_PHRASE("{\"match_phrase\":{\"description\":\"", "\"}}");

    private final String jsonPrefix;
    private final String jsonSuffix;

    Mode(String jsonPrefix, String jsonSuffix) {
      this.jsonPrefix = jsonPrefix;
      this.jsonSuffix = jsonSuffix;
    }
  }

  /** A keyword query of distinct words. */
  record Words(Mode mode, Text words) implements TextQuery {
    /** The boost of the title in {@link Mode#SEVERAL_FIELDS}. */
    public static final int TITLE_BOOST = 3;

    @Override
    public void appendJson(StringBuilder json) {
      words.appendTo(json.append(mode.jsonPrefix)).append(mode.jsonSuffix);
    }
  }

  /**
   * Words as typed, each with typo tolerance. The title or the description needs both of two words,
   * and three quarters of more.
   */
  record FuzzyWords(List<String> words) implements TextQuery {
    public int getRequiredWordCount() {
      return words.size() <= 2 ? words.size() : words.size() * 3 / 4;
    }

    @Override
    public void appendJson(StringBuilder json) {
      json.append(
          "{\"multi_match\":{\"fields\":[\"title^" + Words.TITLE_BOOST + "\",\"description\"],");
      json.append("\"fuzziness\":\"AUTO\",\"minimum_should_match\":\"2<75%\",\"query\":\"");
      json.append(String.join(" ", words)).append("\"}}");
    }
  }

  /** Matches titles with each of {@code words}, and a word that starts with {@code prefix}. */
  record TitleCompletion(Text words, String prefix) implements TextQuery {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"match_bool_prefix\":{\"title\":{\"operator\":\"and\",\"query\":\"");
      words.appendTo(json).append(' ').append(prefix).append("\"}}}");
    }
  }

  /** Matches listings with a description word that contains {@code infix}. */
  record DescriptionInfix(String infix) implements TextQuery {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"wildcard\":{\"description\":\"*").append(infix).append("*\"}}");
    }
  }

  /** Matches listings with a description word that starts with {@code prefix}. */
  record DescriptionPrefix(String prefix) implements TextQuery {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"prefix\":{\"description\":\"").append(prefix).append("\"}}");
    }
  }

  /** Matches every listing. */
  record MatchAll() implements TextQuery {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"match_all\":{}}");
    }
  }
}
