package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.codec.Codec;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One number that scoring needs about the live documents of an index.
 *
 * @param term empty unless {@code kind} is {@link Kind#DOCUMENT_FREQUENCY} or {@link
 *     Kind#EXACT_FREQUENCY}
 * @param fuzzyPattern null unless {@code kind} is {@link Kind#FUZZY_FREQUENCY}
 */
public record StatisticsKey(
    Kind kind, String field, String term, TermPattern.@Nullable Fuzzy fuzzyPattern)
    implements Comparable<StatisticsKey> {
  private static final Comparator<StatisticsKey> ORDER =
      Comparator.comparing(StatisticsKey::kind)
          .thenComparing(StatisticsKey::field)
          .thenComparing(StatisticsKey::term)
          .thenComparing(key -> String.valueOf(key.fuzzyPattern));
  private static final Codec<TermPattern.Fuzzy> PATTERN_CODEC =
      Codec.ofRecord(TermPattern.Fuzzy.class);

  public static final Codec<StatisticsKey> CODEC =
      Codec.of(
          (writer, key) ->
              writer
                  .writeEnum(key.kind)
                  .writeString(key.field)
                  .writeString(key.term)
                  .writeNullable(key.fuzzyPattern, PATTERN_CODEC::write),
          reader ->
              new StatisticsKey(
                  reader.readEnum(Kind.values()),
                  reader.readString(),
                  reader.readString(),
                  reader.readNullable(PATTERN_CODEC::read)));

  /** The number of live documents, which all have an id. Requires feature version 5. */
  public static final StatisticsKey INDEX_SIZE = new StatisticsKey(Kind.DOCUMENT_COUNT, "_id", "");

  /** What is counted, in a text field or, for a suggestion, a keyword field. */
  public enum Kind {
    /** The documents that have a token in the field. */
    DOCUMENT_COUNT,
    /** The tokens of the field. */
    TOKEN_COUNT,
    /** The documents that have the term in the field. */
    DOCUMENT_FREQUENCY,
    /** Likewise, but a table gives 0 for an absent term, and not 1. */
    EXACT_FREQUENCY,
    /** The highest document frequency among the terms of the fuzzy pattern. */
    FUZZY_FREQUENCY
  }

  public StatisticsKey(Kind kind, String field, String term) {
    this(kind, field, term, null);
  }

  /**
   * Returns a hash of the terms of {@code keys}, which is the same on every node, or 0 for none.
   */
  public static int hashTexts(List<StatisticsKey> keys) {
    int hash = 0;
    for (StatisticsKey key : keys) {
      hash = 31 * hash + key.getText().hashCode();
    }
    return hash;
  }

  /** Keeps a lookup in a hash table logarithmic if the terms of a request have one hash code. */
  @Override
  public int compareTo(StatisticsKey other) {
    return ORDER.compare(this, other);
  }

  /** Returns whether this key counts a whole field, and no term. */
  public boolean isTotal() {
    return kind == Kind.DOCUMENT_COUNT || kind == Kind.TOKEN_COUNT;
  }

  /** Returns the term, or the text of the fuzzy pattern. */
  public String getText() {
    return fuzzyPattern == null ? term : fuzzyPattern.text();
  }
}
