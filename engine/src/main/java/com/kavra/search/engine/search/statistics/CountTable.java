package com.kavra.search.engine.search.statistics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;

/**
 * The values of {@link StatisticsKey}s over some documents. Tables of disjoint documents add up.
 *
 * <p>The size is bounded by dropping the rarest terms. The table then answers {@link #UNKNOWN}
 * where it cannot give the exact value. A frequency of 0 is given as 1, which has the same score.
 * Immutable.
 */
public final class CountTable {
  /** The value of a key that depends on a dropped term. */
  public static final long UNKNOWN = -1;

  public static final CountTable EMPTY = new CountTable(Map.of());
  public static final Codec<CountTable> CODEC = Codec.of(CountTable::write, CountTable::read);

  private final Map<String, FieldCounts> fields;

  private record FieldCounts(long documentCount, long tokenCount, TermCounts terms) {
    static final FieldCounts EMPTY = new FieldCounts(0, 0, TermCounts.EMPTY);

    FieldCounts add(FieldCounts other) {
      return new FieldCounts(
          documentCount + other.documentCount,
          tokenCount + other.tokenCount,
          terms.add(other.terms));
    }

    FieldCounts withTerms(TermCounts newTerms) {
      return new FieldCounts(documentCount, tokenCount, newTerms);
    }
  }

  private CountTable(Map<String, FieldCounts> fields) {
    this.fields = new HashMap<>(fields);
  }

  /** Returns the value of {@code key}, or {@link #UNKNOWN}. A fuzzy key can take a millisecond. */
  public long getValue(StatisticsKey key) {
    FieldCounts field = fields.getOrDefault(key.field(), FieldCounts.EMPTY);
    return switch (key.kind()) {
      case DOCUMENT_COUNT -> field.documentCount();
      case TOKEN_COUNT -> field.tokenCount();
      case DOCUMENT_FREQUENCY -> field.terms().getFrequency(new BytesRef(key.term()), 1);
      case EXACT_FREQUENCY -> field.terms().getFrequency(new BytesRef(key.term()), 0);
      case FUZZY_FREQUENCY ->
          field.terms().findHighestFrequency(requireNonNull(key.fuzzyPattern()));
    };
  }

  /** Like {@link #getValue}, but additive: 0 for an absent term, and for a fuzzy key. */
  public long getCount(StatisticsKey key) {
    return switch (key.kind()) {
      case DOCUMENT_COUNT, TOKEN_COUNT, EXACT_FREQUENCY -> getValue(key);
      case DOCUMENT_FREQUENCY ->
          getValue(new StatisticsKey(StatisticsKey.Kind.EXACT_FREQUENCY, key.field(), key.term()));
      case FUZZY_FREQUENCY -> 0;
    };
  }

  /** Returns the {@linkplain #getValue value} of each of {@code keys}. */
  public long[] getValues(List<StatisticsKey> keys) {
    return keys.stream().mapToLong(this::getValue).toArray();
  }

  /**
   * Returns a new map of the terms of {@code pattern} that this table has, with their frequencies.
   */
  public Map<String, Long> listFrequencies(String field, TermPattern pattern) {
    Map<String, Long> frequencies = new HashMap<>();
    fields
        .getOrDefault(field, FieldCounts.EMPTY)
        .terms()
        .visitFrequencies(
            pattern, (term, frequency) -> frequencies.put(term.utf8ToString(), frequency));
    return frequencies;
  }

  /** Returns the heap size of the terms. */
  public long getMemoryBytes() {
    return fields.values().stream().mapToLong(field -> field.terms().getMemoryBytes()).sum();
  }

  /** Returns the table of this one's documents and the disjoint ones of {@code other}. */
  public CountTable add(CountTable other) {
    Map<String, FieldCounts> sums = new HashMap<>(fields);
    other.fields.forEach((name, field) -> sums.merge(name, field, FieldCounts::add));
    return new CountTable(sums);
  }

  /**
   * Drops the terms rarer than {@code minCount}, and the rarest terms of the largest fields until
   * the rest fit {@code maxBytes}.
   */
  public CountTable dropRareTerms(long minCount, long maxBytes) {
    long maxFieldBytes =
        computeMaxFieldBytes(
            fields.values().stream().mapToLong(field -> field.terms().getMemoryBytes()), maxBytes);
    return new CountTable(
        Maps.transformValues(
            fields,
            field -> field.withTerms(field.terms().dropRareTerms(minCount, maxFieldBytes))));
  }

  /**
   * Returns this table with the values of {@code previous} wherever they are nearly the same. Most
   * queries then keep their exact scores, and so their cached rankings.
   *
   * @param tolerance the permitted relative error of a field's totals and of a term's weight
   */
  public CountTable retainSimilarValues(CountTable previous, double tolerance) {
    Map<String, FieldCounts> selected = new HashMap<>(fields);
    previous.fields.forEach(
        (name, previousField) ->
            selected.computeIfPresent(
                name, (_, field) -> retainSimilarCounts(field, previousField, tolerance)));
    return new CountTable(selected);
  }

  private static FieldCounts retainSimilarCounts(
      FieldCounts field, FieldCounts previous, double tolerance) {
    if (!isSimilar((double) field.documentCount(), (double) previous.documentCount(), tolerance)
        || !isSimilar((double) field.tokenCount(), (double) previous.tokenCount(), tolerance)) {
      return field;
    }
    LongBinaryOperator selector =
        (count, previousCount) ->
            isSimilar(
                    Bm25.computeIdf(count, field.documentCount()),
                    Bm25.computeIdf(previousCount, previous.documentCount()),
                    tolerance)
                ? previousCount
                : count;
    return previous.withTerms(field.terms().selectCounts(previous.terms(), selector));
  }

  private static boolean isSimilar(double value, double previousValue, double tolerance) {
    return Math.abs(value - previousValue) <= tolerance * value;
  }

  /**
   * Returns the highest limit for each of {@code fieldBytes} that keeps their sum in {@code
   * maxBytes}.
   */
  private static long computeMaxFieldBytes(LongStream fieldBytes, long maxBytes) {
    long[] sortedBytes = fieldBytes.sorted().toArray();
    long remainingBytes = maxBytes;
    for (int i = 0; i < sortedBytes.length; i++) {
      long evenShare = remainingBytes / (sortedBytes.length - i);
      if (sortedBytes[i] > evenShare) {
        return evenShare;
      }
      remainingBytes -= sortedBytes[i];
    }
    return maxBytes;
  }

  private static void write(BinaryWriter writer, CountTable table) {
    writer.writeVarInt(table.fields.size());
    table.fields.forEach(
        (name, field) -> {
          writer
              .writeString(name)
              .writeVarLong(field.documentCount())
              .writeVarLong(field.tokenCount());
          TermCounts.CODEC.write(writer, field.terms());
        });
  }

  private static CountTable read(BinaryReader reader) {
    Map<String, FieldCounts> fields = new HashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      fields.put(
          reader.readString(),
          new FieldCounts(
              reader.readVarLong(), reader.readVarLong(), TermCounts.CODEC.read(reader)));
    }
    return new CountTable(fields);
  }

  /** Builds a table of at most {@code maxBytes}, holding at most twice that. Not thread-safe. */
  public static final class Builder {
    private final long maxBytes;
    private final Map<String, FieldBuilder> fields = new HashMap<>();
    private long memoryBytes;

    private static final class FieldBuilder {
      long documentCount;
      long tokenCount;
      TermCounts.Builder terms = new TermCounts.Builder();
    }

    public Builder(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Adds a new key. The terms of each field must be added in the order of their bytes. */
    public void addCount(StatisticsKey key, long count) {
      switch (key.kind()) {
        case DOCUMENT_COUNT -> getField(key.field()).documentCount = count;
        case TOKEN_COUNT -> getField(key.field()).tokenCount = count;
        case DOCUMENT_FREQUENCY, EXACT_FREQUENCY ->
            addTerm(key.field(), new BytesRef(key.term()), count);
        case FUZZY_FREQUENCY ->
            throw new IllegalArgumentException(
                "key " + key + " is derived from terms and has no count");
      }
    }

    /** Like {@link #addCount}, for the document frequency of {@code term}. */
    public void addTerm(String field, BytesRef term, long count) {
      if (count == 0) {
        return;
      }
      TermCounts.Builder terms = getField(field).terms;
      memoryBytes -= terms.getMemoryBytes();
      terms.addTerm(term, count);
      memoryBytes += terms.getMemoryBytes();
      if (memoryBytes / 2 > maxBytes) {
        dropRareTerms();
      }
    }

    public CountTable build() {
      if (memoryBytes > maxBytes) {
        dropRareTerms();
      }
      return new CountTable(
          Maps.transformValues(
              fields,
              field ->
                  new FieldCounts(field.documentCount, field.tokenCount, field.terms.build())));
    }

    private FieldBuilder getField(String name) {
      return fields.computeIfAbsent(name, _ -> new FieldBuilder());
    }

    private LongStream streamFieldBytes() {
      return fields.values().stream().mapToLong(field -> field.terms.getMemoryBytes());
    }

    private void dropRareTerms() {
      long maxFieldBytes = computeMaxFieldBytes(streamFieldBytes(), maxBytes);
      fields.values().forEach(field -> field.terms = field.terms.build().toBuilder(maxFieldBytes));
      memoryBytes = streamFieldBytes().sum();
    }
  }
}
