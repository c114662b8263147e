package com.kavra.search.engine.counts;

import static com.kavra.search.engine.counts.CountView.UNKNOWN;

import com.kavra.search.engine.leaf.ByteStringBatch;
import com.kavra.search.engine.leaf.ByteStringTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The searched terms of one field, with a {@link CountColumn} for each column of a {@link
 * PartitionLayout}. The first two entries are the field's totals, and the terms follow.
 *
 * <p>Changed under the lock of {@link LiveCounts}. Any thread may look up entries and their counts.
 */
final class FieldCounts {
  static final int DOCUMENT_COUNT_ENTRY = 0;
  static final int TOKEN_COUNT_ENTRY = 1;
  static final int NO_ENTRY = -1;

  private static final int FIRST_TERM_ENTRY = 2;
  private static final int OBJECT_BYTES = 512;

  private final CountedField field;
  private final CountLog log;
  private final ByteStringTable terms;
  private final List<CountColumn> columns;

  /** By term id, the last {@link #textNumber} that had the term, so that a text counts it once. */
  private int[] lastTextNumbers = {};

  private int textNumber;

  FieldCounts(CountedField field, CountLog log, int columnCount) {
    this(
        field,
        log,
        new ByteStringTable(),
        IntStream.range(0, columnCount)
            .mapToObj(_ -> new CountColumn(log, FIRST_TERM_ENTRY))
            .toList());
  }

  private FieldCounts(
      CountedField field, CountLog log, ByteStringTable terms, List<CountColumn> columns) {
    this.field = field;
    this.log = log;
    this.terms = terms;
    this.columns = List.copyOf(columns);
  }

  CountedField getField() {
    return field;
  }

  CountColumn getColumn(int columnIndex) {
    return columns.get(columnIndex);
  }

  int getTermCount() {
    return terms.getCount();
  }

  /** Returns the entry of {@code term}, or {@link #NO_ENTRY}. */
  int findEntry(BytesRef term) {
    int termId = terms.find(term.bytes, term.offset, term.length);
    return termId == ByteStringTable.NOT_FOUND ? NO_ENTRY : FIRST_TERM_ENTRY + termId;
  }

  /** Loads what {@link #findEntry} reads into the cache. The result has no meaning. */
  long touchTerm(BytesRef term) {
    return terms.touchString(term.bytes, term.offset, term.length);
  }

  /** Adds a term that has no entry, with unknown counts. */
  void addTerm(BytesRef term) {
    int entry = getEntryCount();
    columns.forEach(column -> column.appendEntry(entry));
    terms.add(term.bytes, term.offset, term.length);
  }

  /** Starts a document or a nested element, in which {@link #findNewEntry} finds each term once. */
  void startText() {
    lastTextNumbers = ArrayUtil.grow(lastTextNumbers, terms.getCount());
    if (++textNumber == 0) {
      Arrays.fill(lastTextNumbers, 0);
      textNumber = 1;
    }
  }

  /** Returns the entry of a token, or {@link #NO_ENTRY} if it has none or repeats in its text. */
  int findNewEntry(ByteStringBatch tokens, int tokenIndex) {
    int termId = terms.findWithoutId(tokens, tokenIndex);
    if (termId == ByteStringTable.NOT_FOUND || lastTextNumbers[termId] == textNumber) {
      return NO_ENTRY;
    }
    lastTextNumbers[termId] = textNumber;
    return FIRST_TERM_ENTRY + termId;
  }

  /** Adds keys for {@link CountView.Reader#takeUnfilledKeys}, until there are {@code maxCount}. */
  void takeUnfilledKeys(int columnIndex, long version, int maxCount, List<CountView.Key> keys) {
    while (keys.size() < maxCount) {
      int entry = columns.get(columnIndex).takeUnfilledEntry(getEntryCount(), version);
      if (entry == NO_ENTRY) {
        return;
      }
      BytesRef term =
          entry < FIRST_TERM_ENTRY ? null : terms.get(entry - FIRST_TERM_ENTRY, new BytesRef());
      keys.add(new CountView.Key(field, term, entry == TOKEN_COUNT_ENTRY));
    }
  }

  /** Returns a successor that has one more column, whose counts are unknown. */
  FieldCounts withNewColumn() {
    List<CountColumn> extended = new ArrayList<>(columns);
    extended.add(new CountColumn(log, getEntryCount()));
    return new FieldCounts(field, log, terms, extended);
  }

  /** Returns a successor without a column, after adding it {@code sign} times to the main one. */
  FieldCounts withoutColumn(int columnIndex, int sign) {
    List<CountColumn> remaining = new ArrayList<>(columns);
    CountColumn removed = remaining.remove(columnIndex);
    if (sign != 0) {
      CountColumn main = columns.get(PartitionLayout.MAIN_COLUMN);
      remaining.set(
          PartitionLayout.MAIN_COLUMN,
          createColumn(
              getEntryCount(),
              entry -> {
                long count = main.getLatestCount(entry);
                long removedCount = removed.getLatestCount(entry);
                return count == UNKNOWN || removedCount == UNKNOWN
                    ? UNKNOWN
                    : count + sign * removedCount;
              }));
    }
    return new FieldCounts(field, log, terms, remaining);
  }

  /** Returns a successor with at most half of the terms: those whose scan would take longest. */
  FieldCounts withoutRareTerms() {
    CountColumn main = columns.get(PartitionLayout.MAIN_COLUMN);
    long[] counts =
        IntStream.range(FIRST_TERM_ENTRY, getEntryCount())
            .mapToLong(main::getLatestCount)
            .sorted()
            .toArray();
    long median = counts.length == 0 ? 0 : counts[counts.length / 2];
    int[] keptEntries =
        IntStream.range(0, getEntryCount())
            .filter(entry -> entry < FIRST_TERM_ENTRY || main.getLatestCount(entry) > median)
            .toArray();
    ByteStringTable keptTerms = new ByteStringTable(keptEntries.length);
    BytesRef term = new BytesRef();
    for (int i = FIRST_TERM_ENTRY; i < keptEntries.length; i++) {
      terms.get(keptEntries[i] - FIRST_TERM_ENTRY, term);
      keptTerms.add(term.bytes, term.offset, term.length);
    }
    return new FieldCounts(
        field,
        log,
        keptTerms,
        columns.stream()
            .map(
                column ->
                    createColumn(keptEntries.length, i -> column.getLatestCount(keptEntries[i])))
            .toList());
  }

  long getMemoryBytes() {
    long byteCount =
        OBJECT_BYTES + terms.getMemoryBytes() + (long) terms.getCount() * Integer.BYTES;
    for (CountColumn column : columns) {
      byteCount += column.getMemoryBytes();
    }
    return byteCount;
  }

  private int getEntryCount() {
    return FIRST_TERM_ENTRY + terms.getCount();
  }

  private CountColumn createColumn(int entryCount, IntToLongFunction latestCounts) {
    CountColumn column = new CountColumn(log, entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      column.setCount(entry, log.getPosition(), latestCounts.applyAsLong(entry));
    }
    return column;
  }
}
