package com.kavra.search.model.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.model.codec.JsonCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses a {@code more_like_this} query. */
record MoreLikeThisParser(JsonCursor cursor, QueryParser queryParser) {
  private static final String TYPE = "more_like_this";
  private static final int MAX_LIST_LENGTH = 100;

  MoreLikeThis readQuery() {
    List<String> fields = List.of();
    List<MoreLikeThis.Example> like = List.of();
    List<MoreLikeThis.Example> unlike = List.of();
    int maxTermCount = 25;
    int minTermFrequency = 2;
    int minDocumentFrequency = 5;
    int maxDocumentFrequency = Integer.MAX_VALUE;
    int minWordLength = 0;
    int maxWordLength = 0;
    Set<String> stopWords = Set.of();
    String analyzer = null;
    String minimumShouldMatch = "30%";
    float boostTerms = 0;
    boolean includesExamples = false;
    boolean failsOnUnsupportedField = true;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "fields" -> fields = readList(key, cursor::readString);
        case "like" -> like = readList(key, this::readExample);
        case "unlike" -> unlike = readList(key, this::readExample);
        case "max_query_terms" -> maxTermCount = cursor.readInt(1, Integer.MAX_VALUE);
        case "min_term_freq" -> minTermFrequency = readCount();
        case "min_doc_freq" -> minDocumentFrequency = readCount();
        case "max_doc_freq" -> maxDocumentFrequency = readCount();
        case "min_word_length" -> minWordLength = readCount();
        case "max_word_length" -> maxWordLength = readCount();
        case "stop_words" -> stopWords = new HashSet<>(cursor.readArray(cursor::readString));
        case "analyzer" -> analyzer = cursor.readString();
        case "minimum_should_match" -> minimumShouldMatch = cursor.readString();
        case "boost_terms" -> boostTerms = QueryParser.readNonNegativeFloat(cursor);
        case "include" -> includesExamples = cursor.readBoolean();
        case "fail_on_unsupported_field" -> failsOnUnsupportedField = cursor.readBoolean();
        default -> boost = queryParser.readCommonOption(TYPE, key, boost);
      }
    }
    var _ = MinimumShouldMatch.parse(minimumShouldMatch);
    return new MoreLikeThis(
        fields,
        JsonCursor.require(like.isEmpty() ? null : like, TYPE, "like"),
        unlike,
        new MoreLikeThis.TermLimits(
            maxTermCount,
            minTermFrequency,
            minDocumentFrequency,
            maxDocumentFrequency,
            minWordLength,
            maxWordLength,
            stopWords),
        analyzer,
        minimumShouldMatch,
        boostTerms,
        includesExamples,
        failsOnUnsupportedField,
        boost);
  }

  private int readCount() {
    return cursor.readInt(0, Integer.MAX_VALUE);
  }

  private <T> List<T> readList(String key, Supplier<T> elementReader) {
    List<T> elements = cursor.readList(elementReader);
    if (elements.size() > MAX_LIST_LENGTH) {
      throw JsonCursor.createError(
          "[%s] of [%s] may have at most %d entries, got %d",
          key, TYPE, MAX_LIST_LENGTH, elements.size());
    }
    return elements;
  }

  private MoreLikeThis.Example readExample() {
    if (!cursor.isObject()) {
      return new MoreLikeThis.Text(cursor.readString());
    }
    String index = null;
    String id = null;
    String json = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "_index" -> index = cursor.readString();
        case "_id" -> id = cursor.readString();
        case "doc" -> json = new String(cursor.readRawObject(), UTF_8);
        case "routing" -> cursor.skipValue();
        default -> throw JsonCursor.rejectField(TYPE, key);
      }
    }
    if ((id == null) == (json == null)) {
      throw JsonCursor.createError("a document of [%s] requires either [_id] or [doc]", TYPE);
    }
    return id != null
        ? new MoreLikeThis.Reference(index, id)
        : new MoreLikeThis.Artificial(requireNonNull(json));
  }
}
