package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses {@code suggest}. An instance collects the options of one entry. */
final class SuggestionParser {
  private static final int MAX_SUGGESTION_COUNT = 16;
  private static final int MAX_TEXT_LENGTH = 1000;
  private static final int MAX_SIZE = 100;
  private static final int DEFAULT_SIZE = 5;
  private static final int MAX_GRAM_SIZE = 3;

  private final JsonCursor cursor;
  private final String name;
  private @Nullable String type;
  private @Nullable String text;
  private @Nullable String field;
  private @Nullable String analyzer;
  private int candidateCount = DEFAULT_SIZE;
  private Suggestion.Mode mode = Suggestion.Mode.MISSING;
  private int maxEdits = 2;
  private int prefixLength = 1;
  private int minWordLength = 4;
  private float maxTermFrequency = 0.01f;
  private float minDocumentFrequency;
  private boolean sortsByFrequency;
  private int phraseCount = DEFAULT_SIZE;
  private int gramSize = MAX_GRAM_SIZE;
  private float confidence = 1;
  private float maxErrors = 0.5f;
  private float realWordLikelihood = 0.95f;
  private @Nullable String preTag;
  private String postTag = "";

  private SuggestionParser(JsonCursor cursor, String name) {
    this.cursor = cursor;
    this.name = name;
  }

  static List<Suggestion> readSuggestions(JsonCursor cursor) {
    List<SuggestionParser> entries = new ArrayList<>();
    String commonText = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("text")) {
        commonText = readText(cursor);
      } else if (entries.size() == MAX_SUGGESTION_COUNT) {
        throw createError("[suggest] may have at most %d entries", MAX_SUGGESTION_COUNT);
      } else {
        entries.add(new SuggestionParser(cursor, key));
        entries.getLast().readEntry();
      }
    }
    String defaultText = commonText;
    return entries.stream().map(entry -> entry.buildSuggestion(defaultText)).toList();
  }

  private void readEntry() {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("text")) {
        text = readText(cursor);
      } else if (type == null && key.matches("term|phrase")) {
        type = key;
        readOptions(key.equals("term") ? this::readCandidateOption : this::readPhraseOption);
      } else {
        throw rejectField("suggest", key);
      }
    }
  }

  private void readOptions(Consumer<String> optionReader) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      optionReader.accept(key);
    }
  }

  private void readCandidateOption(String key) {
    switch (key) {
      case "size" -> candidateCount = cursor.readInt(1, MAX_SIZE);
      case "suggest_mode" -> mode = cursor.readEnum(Suggestion.Mode.values());
      case "max_edits" -> maxEdits = cursor.readInt(1, 2);
      case "prefix_length" -> prefixLength = cursor.readInt(0, Integer.MAX_VALUE);
      case "min_word_length" -> minWordLength = cursor.readInt(1, Integer.MAX_VALUE);
      case "max_term_freq" -> maxTermFrequency = cursor.readFloat();
      case "min_doc_freq" -> minDocumentFrequency = cursor.readFloat();
      case "accuracy" -> cursor.readConstant("0.5");
      case "string_distance" -> cursor.readConstant("internal");
      case "sort" -> sortsByFrequency = cursor.readChoice("score", "frequency");
      default -> readCommonOption(key);
    }
  }

  private void readPhraseOption(String key) {
    switch (key) {
      case "size" -> phraseCount = cursor.readInt(1, MAX_SIZE);
      case "gram_size" -> gramSize = Math.min(cursor.readInt(1, Integer.MAX_VALUE), MAX_GRAM_SIZE);
      case "confidence" -> confidence = cursor.readFloat();
      case "max_errors" -> maxErrors = cursor.readFloat();
      case "real_word_error_likelihood" ->
          realWordLikelihood = Math.clamp(cursor.readFloat(), Float.MIN_NORMAL, 1);
      case "separator" -> cursor.readConstant(" ");
      case "force_unigrams" -> cursor.readConstant("true");
      case "token_limit" -> cursor.readConstant("10");
      case "highlight" -> readOptions(this::readTag);
      case "direct_generator" -> {
        if (cursor.readList(this::readGenerator).size() > 1) {
          throw createError("[direct_generator] may have only one entry");
        }
      }
      default -> readCommonOption(key);
    }
  }

  private SuggestionParser readGenerator() {
    readOptions(this::readCandidateOption);
    return this;
  }

  private void readTag(String key) {
    switch (key) {
      case "pre_tag" -> preTag = readText(cursor);
      case "post_tag" -> postTag = readText(cursor);
      default -> throw rejectField("highlight", key);
    }
  }

  private void readCommonOption(String key) {
    switch (key) {
      case "field" -> {
        if (field != null && !field.equals(cursor.readString())) {
          throw cursor.rejectValue("the same in a suggester and its generator");
        }
        field = cursor.readString();
      }
      case "analyzer" -> analyzer = cursor.readString();
      // These tune OpenSearch's approximation. Here every candidate of every shard is considered.
      case "shard_size", "max_inspections" -> cursor.skipValue();
      default -> throw rejectField("suggest", key);
    }
  }

  private static String readText(JsonCursor cursor) {
    if (cursor.readString().length() > MAX_TEXT_LENGTH) {
      throw cursor.rejectValue("at most " + MAX_TEXT_LENGTH + " characters long");
    }
    return cursor.readString();
  }

  private Suggestion buildSuggestion(@Nullable String defaultText) {
    return new Suggestion(
        name,
        require(text != null ? text : defaultText, name, "text"),
        require(field, name, "field"),
        analyzer,
        new Suggestion.Candidates(
            candidateCount,
            mode,
            maxEdits,
            prefixLength,
            minWordLength,
            maxTermFrequency,
            minDocumentFrequency,
            sortsByFrequency),
        "phrase".equals(type)
            ? new Suggestion.Phrase(
                phraseCount, gramSize, confidence, maxErrors, realWordLikelihood, preTag, postTag)
            : null);
  }
}
