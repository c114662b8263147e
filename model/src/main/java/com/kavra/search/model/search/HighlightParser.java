package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the {@code highlight} of a search. */
final class HighlightParser {
  private static final int MAX_FIELD_COUNT = 100;
  private static final int MAX_TAG_LENGTH = 256;
  private static final int DEFAULT_FRAGMENT_SIZE = 100;
  private static final int DEFAULT_FRAGMENT_COUNT = 5;

  /** The options that the request or one of its fields sets; null where it sets none. */
  private static final class Options {
    String pattern = "";
    @Nullable String preTag;
    @Nullable String postTag;
    @Nullable Integer fragmentSize;
    @Nullable Integer fragmentCount;
    @Nullable Integer noMatchSize;
    @Nullable Boolean requireFieldMatch;
    @Nullable Boolean escapeHtml;
    @Nullable Boolean orderByScore;
  }

  private final JsonCursor cursor;
  private final Options shared = new Options();

  private HighlightParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  static Highlight readHighlight(JsonCursor cursor) {
    return new HighlightParser(cursor).read();
  }

  private Highlight read() {
    List<Options> fields = new ArrayList<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("fields")) {
        cursor.readList(this::readFields).forEach(fields::addAll);
      } else {
        readOption(shared, key);
      }
    }
    if (fields.size() > MAX_FIELD_COUNT) {
      throw createError(
          "[highlight] may have at most %d fields, got %d", MAX_FIELD_COUNT, fields.size());
    }
    return new Highlight(fields.stream().map(this::resolveField).toList());
  }

  private List<Options> readFields() {
    List<Options> fields = new ArrayList<>();
    for (String pattern = cursor.firstField(); pattern != null; pattern = cursor.nextField()) {
      Options options = new Options();
      options.pattern = pattern;
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        readOption(options, key);
      }
      fields.add(options);
    }
    return fields;
  }

  private void readOption(Options options, String key) {
    switch (key) {
      case "pre_tags" -> options.preTag = readTag(key);
      case "post_tags" -> options.postTag = readTag(key);
      case "fragment_size" -> options.fragmentSize = cursor.readInt(0, Integer.MAX_VALUE);
      case "number_of_fragments" -> options.fragmentCount = cursor.readInt(0, Integer.MAX_VALUE);
      case "no_match_size" -> options.noMatchSize = cursor.readInt(0, Integer.MAX_VALUE);
      case "require_field_match" -> options.requireFieldMatch = cursor.readBoolean();
      case "encoder" -> options.escapeHtml = cursor.readChoice("default", "html");
      case "order" -> options.orderByScore = cursor.readChoice("none", "score");
      case "type" -> cursor.readConstant("unified");
      default -> throw rejectField("highlight", key);
    }
  }

  /** Reads the first tag: the unified highlighter uses no other. */
  private String readTag(String key) {
    List<String> tags = cursor.readList(cursor::readString);
    if (tags.isEmpty() || tags.getFirst().length() > MAX_TAG_LENGTH) {
      throw createError("[%s] requires a tag of at most %d characters", key, MAX_TAG_LENGTH);
    }
    return tags.getFirst();
  }

  private Highlight.Field resolveField(Options field) {
    String preTag = resolveOption(field, options -> options.preTag, "<em>");
    String postTag = resolveOption(field, options -> options.postTag, "</em>");
    boolean hasHtmlTags = Highlight.hasHtmlTags(preTag, postTag);
    return new Highlight.Field(
        field.pattern,
        preTag,
        postTag,
        resolveOption(field, options -> options.fragmentSize, DEFAULT_FRAGMENT_SIZE),
        resolveOption(field, options -> options.fragmentCount, DEFAULT_FRAGMENT_COUNT),
        resolveOption(field, options -> options.noMatchSize, 0),
        resolveOption(field, options -> options.requireFieldMatch, true),
        resolveOption(field, options -> options.escapeHtml, hasHtmlTags),
        resolveOption(field, options -> options.orderByScore, false));
  }

  private <T> T resolveOption(Options field, Function<Options, @Nullable T> option, T fallback) {
    T value = option.apply(field);
    if (value == null) {
      value = option.apply(shared);
    }
    return value == null ? fallback : value;
  }
}
