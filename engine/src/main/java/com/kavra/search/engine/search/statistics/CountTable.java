package com.kavra.search.engine.search.statistics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;

/**
 * The values of {@link StatisticsKey}s over some documents. Tables of disjoint documents add up.
 *
 * <p>A frequency of 0 is given as 1, which has the same score. Immutable.
 */
public final class CountTable {
  /** Stands for a count that is not known. No table has it. */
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
  }

  private CountTable(Map<String, FieldCounts> fields) {
    this.fields = new HashMap<>(fields);
  }

  /** Returns the value of {@code key}. A fuzzy key can take a millisecond. */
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

  /** Builds a table. Not thread-safe. */
  public static final class Builder {
    private final Map<String, FieldBuilder> fields = new HashMap<>();

    private static final class FieldBuilder {
      long documentCount;
      long tokenCount;
      final TermCounts.Builder terms = new TermCounts.Builder();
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
      if (count > 0) {
        getField(field).terms.addTerm(term, count);
      }
    }

    public CountTable build() {
      return new CountTable(
          Maps.transformValues(
              fields,
              field ->
                  new FieldCounts(field.documentCount, field.tokenCount, field.terms.build())));
    }

    private FieldBuilder getField(String name) {
      return fields.computeIfAbsent(name, _ -> new FieldBuilder());
    }
  }
}
