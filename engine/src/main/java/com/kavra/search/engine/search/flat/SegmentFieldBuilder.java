package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.forward.TokenRowWriter;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link SegmentField} by inverting the postings of the most frequent terms. The result is
 * empty if the rows would be too long, or a position has several terms.
 *
 * <p>It first assumes that a field has as many positions as tokens. If stop words or several values
 * leave gaps, it starts again and measures the rows.
 */
final class SegmentFieldBuilder implements StepwiseBuilder<Optional<SegmentField>> {
  private static final int TERMS_PER_STEP = 128;
  private static final int ROWS_PER_STEP = 8 * Scratch.BATCH_SIZE;
  private static final int POSTINGS_PER_STEP = 4 * Scratch.BATCH_SIZE;

  /** Opening a term costs as much as reading this many postings. */
  private static final int POSTINGS_PER_TERM = 64;

  private static final int ADDRESS_BITS = 35;
  private static final int MAX_DOCUMENT_COUNT = (1 << (Long.SIZE - 1 - ADDRESS_BITS)) - 1;
  private static final int BYTES_PER_TERM = 64;

  private enum Phase {
    SELECT_TERMS,
    NUMBER_TERMS,
    MEASURE_ROWS,
    APPEND_ROWS,
    FILL_ROWS,
    FLUSH_ROWS,
    UNSUPPORTED,
    COMPLETE
  }

  private final FieldKey key;
  private final StoredField field;
  private final @Nullable FieldCooccurrences cooccurrences;
  private final AddressableTerms.AddressIterator iterator;
  private final int termCount;

  /** The most frequent terms so far: the number of documents above the address. */
  private final LongHeap frequentTerms;

  private final long[] termAddresses;
  private final SegmentField.TermTable terms;

  private Phase phase = Phase.SELECT_TERMS;

  /** The next term or document of the phase. */
  private int nextIndex;

  private @Nullable OccurrenceBatches occurrences;
  private @Nullable TokenRowWriter rows;
  private @Nullable RowScatter scatter;

  /** By document, one more than its last position. Empty unless the rows were measured. */
  private char[] positionCounts = {};

  SegmentFieldBuilder(FieldKey key, StoredField field, @Nullable FieldCooccurrences cooccurrences) {
    this.key = key;
    this.field = field;
    this.cooccurrences = cooccurrences;
    iterator = field.openIterator();
    termCount = countTerms(field);
    frequentTerms = new LongHeap(termCount);
    termAddresses = new long[termCount];
    terms =
        new SegmentField.TermTable(
            new ByteStringTable(termCount), new int[termCount], new int[termCount]);
  }

  static boolean isSupported(StoredField field) {
    return field.isCommonText()
        && field.getTermCount() > 0
        && field.getAverageLength() <= TokenRowWriter.MAX_MEAN_POSITION_COUNT * 0.8f;
  }

  static long estimateMemoryBytes(StoredField field) {
    return TokenRowWriter.estimateMemoryBytes(field.getMaxDocument(), field.getAverageLength())
        + (long) countTerms(field) * BYTES_PER_TERM;
  }

  @Override
  @SuppressWarnings("NullableOptional") // Null is StepwiseBuilder's result while it is unfinished.
  public @Nullable Optional<SegmentField> advance(Scratch scratch) {
    switch (phase) {
      case SELECT_TERMS -> selectTerms();
      case NUMBER_TERMS -> numberTerms();
      case APPEND_ROWS -> appendRows(scratch);
      case MEASURE_ROWS, FILL_ROWS -> readOccurrences(scratch);
      case FLUSH_ROWS -> {
        phase = requireNonNull(scatter).flushSome(scratch) ? Phase.COMPLETE : phase;
        checkScatter();
      }
      case UNSUPPORTED -> {
        return Optional.empty();
      }
      case COMPLETE -> {
        return Optional.of(
            new SegmentField(key, field, terms, requireNonNull(rows), cooccurrences));
      }
    }
    return null;
  }

  private void startPhase(Phase next) {
    phase = next;
    nextIndex = 0;
    occurrences = null;
  }

  private void selectTerms() {
    for (int i = 0; i < TERMS_PER_STEP; i++) {
      long address = iterator.getNextAddress();
      if (iterator.nextTerm() == null || address >>> ADDRESS_BITS != 0) {
        startPhase(frequentTerms.size() == termCount ? Phase.NUMBER_TERMS : Phase.UNSUPPORTED);
        return;
      }
      long documentCount = Math.min(iterator.openPostings().getDocumentCount(), MAX_DOCUMENT_COUNT);
      frequentTerms.insertWithOverflow(documentCount << ADDRESS_BITS | address);
    }
  }

  private void numberTerms() {
    for (int i = 0; i < TERMS_PER_STEP && nextIndex < termCount; i++) {
      if (frequentTerms.size() > 0) {
        long entry = frequentTerms.pop();
        termAddresses[frequentTerms.size()] = entry & ((1L << ADDRESS_BITS) - 1);
        terms.documentCounts()[frequentTerms.size()] = (int) (entry >>> ADDRESS_BITS);
      } else {
        BytesRef term = iterator.seekAddress(termAddresses[nextIndex]);
        terms.ids().add(term.bytes, term.offset, term.length);
        terms.numbers()[nextIndex++] =
            cooccurrences == null
                ? FieldCooccurrences.RARE_TERM
                : cooccurrences.findTermNumber(term.utf8ToString());
      }
    }
    if (nextIndex == termCount) {
      startPhase(Phase.APPEND_ROWS);
    }
  }

  private void appendRows(Scratch scratch) {
    if (rows == null) {
      rows = new TokenRowWriter(field.getMaxDocument(), field.getAverageLength());
    }
    TokenRowWriter writer = rows;
    int[] tokenCounts = scratch.borrowInts();
    int end = Math.min(field.getMaxDocument(), nextIndex + ROWS_PER_STEP);
    boolean hasFailed = false;
    while (nextIndex < end && !hasFailed) {
      int count = Math.min(tokenCounts.length, end - nextIndex);
      field.copyLengths(nextIndex, tokenCounts, count);
      for (int i = 0; i < count && !hasFailed; i++, nextIndex++) {
        int positionCount = positionCounts.length == 0 ? tokenCounts[i] : positionCounts[nextIndex];
        hasFailed =
            tokenCounts[i] != FieldLengths.MISSING
                && !writer.tryAppendRow(nextIndex, positionCount, tokenCounts[i]);
      }
    }
    scratch.release(tokenCounts);
    if (hasFailed || nextIndex == field.getMaxDocument()) {
      scatter = new RowScatter(writer, field.getMaxDocument());
      startPhase(hasFailed ? Phase.UNSUPPORTED : Phase.FILL_ROWS);
    }
  }

  private void readOccurrences(Scratch scratch) {
    Phase initialPhase = phase;
    int[] documents = scratch.borrowInts();
    int[] positions = scratch.borrowInts();
    for (int budget = POSTINGS_PER_STEP; budget > 0 && phase == initialPhase; ) {
      int count = occurrences == null ? 0 : occurrences.readBatch(documents, positions);
      budget -= count == 0 ? POSTINGS_PER_TERM : count;
      if (count == 0) {
        openNextTerm();
      } else if (phase == Phase.MEASURE_ROWS) {
        measureRows(documents, positions, count);
      } else {
        budget -=
            requireNonNull(scatter)
                .addOccurrences(nextIndex - 1, documents, positions, count, scratch);
        checkScatter();
      }
    }
    scratch.release(positions);
    scratch.release(documents);
  }

  private void openNextTerm() {
    if (nextIndex == termCount) {
      startPhase(phase == Phase.MEASURE_ROWS ? Phase.APPEND_ROWS : Phase.FLUSH_ROWS);
    } else {
      iterator.seekAddress(termAddresses[nextIndex++]);
      occurrences = new OccurrenceBatches(iterator.openPostings());
    }
  }

  private void measureRows(int[] documents, int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      long positionCount = Math.max(positionCounts[documents[i]], positions[i] + 1L);
      positionCounts[documents[i]] = (char) Math.min(positionCount, Character.MAX_VALUE);
    }
  }

  /** Starts again if the rows have refused an occurrence, unless they were measured. */
  private void checkScatter() {
    if (requireNonNull(scatter).hasFailed()) {
      boolean isMeasured = positionCounts.length > 0;
      rows = null;
      scatter = null;
      positionCounts = new char[isMeasured ? 0 : field.getMaxDocument()];
      startPhase(isMeasured ? Phase.UNSUPPORTED : Phase.MEASURE_ROWS);
    }
  }

  private static int countTerms(StoredField field) {
    return Math.min(field.getTermCount(), TokenRows.MAX_TERM_COUNT);
  }
}
