package com.kavra.search.engine.postings.cooccurrence;

import static com.kavra.search.engine.postings.cooccurrence.ForwardIndex.GROUP_SIZE;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ForwardIndex} from two passes over the postings of a field's frequent terms. */
public final class ForwardIndexBuilder implements StepwiseBuilder<ForwardIndex> {
  /** A search for two rarer terms has few documents to probe. */
  private static final int MAX_INVERSE_DENSITY = Integer.getInteger("x.inv", 1 << 16);

  private static final int MIN_DOCUMENT_FREQUENCY = 32;

  /** The postings or documents that one step visits. */
  private static final int STEP_SIZE = 16 * Scratch.BATCH_SIZE;

  /** The cost of opening a term, in postings. */
  private static final int TERM_COST = 64;

  private final FieldTerms terms;
  private final TermIterator dictionary;
  private final int maxDocument;
  private final Queue<Term> selectedTerms =
      new PriorityQueue<>(Comparator.comparingInt(Term::frequency).thenComparing(Term::text));

  /** By term number. */
  private final List<BytesRef> numberedTerms = new ArrayList<>();

  private final long[] groupStarts;

  /** By document: first the length of its row, and then the end of what the row has so far. */
  private final PagedChars rowEnds;

  private PagedChars rows = new PagedChars(0);
  private Phase phase = Phase.SELECT_TERMS;
  private int nextTermNumber;
  private OccurrenceReader occurrences = new OccurrenceReader(TermPostings.getEmptyPostings());
  private int placedGroupCount;

  private enum Phase {
    SELECT_TERMS,
    MEASURE_ROWS,
    PLACE_ROWS,
    FILL_ROWS,
    FINISHED
  }

  private record Term(BytesRef text, int frequency) {}

  public ForwardIndexBuilder(FieldTerms terms, int maxDocument) {
    this.terms = terms;
    this.dictionary = terms.openIterator();
    this.maxDocument = maxDocument;
    this.groupStarts = new long[Math.ceilDiv(maxDocument, GROUP_SIZE) + 1];
    this.rowEnds = new PagedChars(maxDocument);
  }

  @Override
  public @Nullable ForwardIndex advance(Scratch scratch) {
    if (rowEnds.allocatePage() || rows.allocatePage()) {
      return null;
    }
    switch (phase) {
      case SELECT_TERMS -> selectTerms();
      case MEASURE_ROWS, FILL_ROWS -> visitPostings(scratch);
      case PLACE_ROWS -> placeRows();
      case FINISHED -> {
        Map<String, Integer> termNumbers = HashMap.newHashMap(numberedTerms.size());
        for (int number = 0; number < numberedTerms.size(); number++) {
          termNumbers.put(numberedTerms.get(number).utf8ToString(), number);
        }
        return new ForwardIndex(termNumbers, groupStarts, rowEnds, rows);
      }
    }
    return null;
  }

  private void selectTerms() {
    int minFrequency = Math.max(MIN_DOCUMENT_FREQUENCY, maxDocument / MAX_INVERSE_DENSITY);
    for (int cost = 0; cost < STEP_SIZE; cost += TERM_COST) {
      BytesRef text = dictionary.nextTerm();
      if (text == null) {
        while (!selectedTerms.isEmpty()) {
          numberedTerms.add(selectedTerms.remove().text);
        }
        Collections.reverse(numberedTerms);
        phase = Phase.MEASURE_ROWS;
        return;
      }
      int frequency = dictionary.openPostings().getDocumentCount();
      if (frequency >= minFrequency) {
        selectedTerms.add(new Term(BytesRef.deepCopyOf(text), frequency));
      }
      if (selectedTerms.size() > ForwardIndex.RARE_TERM) {
        selectedTerms.remove();
      }
    }
  }

  private void visitPostings(Scratch scratch) {
    int[] documents = scratch.borrowInts();
    int[] frequencies = scratch.borrowInts();
    boolean isMeasuring = phase == Phase.MEASURE_ROWS;
    for (int cost = 0; cost < STEP_SIZE; cost += TERM_COST) {
      int count = occurrences.readBatch(documents, frequencies);
      cost += count;
      if (count > 0 && isMeasuring) {
        lengthenRows(documents, frequencies, count);
      } else if (count > 0) {
        appendToRows(documents, frequencies, count, scratch);
      } else if (nextTermNumber < numberedTerms.size()) {
        occurrences = new OccurrenceReader(terms.findPostings(numberedTerms.get(nextTermNumber++)));
      } else {
        nextTermNumber = 0;
        phase = isMeasuring ? Phase.PLACE_ROWS : Phase.FINISHED;
        break;
      }
    }
    scratch.release(frequencies);
    scratch.release(documents);
  }

  private void lengthenRows(int[] documents, int[] frequencies, int count) {
    for (int i = 0; i < count; i++) {
      rowEnds.set(
          documents[i], Math.min(rowEnds.get(documents[i]) + frequencies[i], Character.MAX_VALUE));
    }
  }

  private void placeRows() {
    int groupCount = groupStarts.length - 1;
    for (int end = Math.min(groupCount, placedGroupCount + STEP_SIZE / GROUP_SIZE);
        placedGroupCount < end;
        placedGroupCount++) {
      int firstDocument = placedGroupCount * GROUP_SIZE;
      int offset = 0;
      for (int i = 0; i < Math.min(GROUP_SIZE, maxDocument - firstDocument); i++) {
        int length = rowEnds.get((long) firstDocument + i);
        rowEnds.set((long) firstDocument + i, offset);
        offset += length;
      }
      if (offset >= Character.MAX_VALUE) {
        // Such long documents have too many pairs of terms, so no term gets a number.
        numberedTerms.clear();
        phase = Phase.FINISHED;
        return;
      }
      groupStarts[placedGroupCount + 1] = groupStarts[placedGroupCount] + offset;
    }
    if (placedGroupCount == groupCount) {
      // The start of an empty last row is loaded too.
      rows = new PagedChars(groupStarts[groupCount] + 1);
      phase = Phase.FILL_ROWS;
    }
  }

  private void appendToRows(int[] documents, int[] frequencies, int count, Scratch scratch) {
    // Two loops, so that the cache misses of each overlap.
    long[] indexes = scratch.borrowLongs();
    for (int i = 0; i < count; i++) {
      int offset = rowEnds.get(documents[i]);
      rowEnds.set(documents[i], offset + frequencies[i]);
      indexes[i] = groupStarts[documents[i] / GROUP_SIZE] + offset;
    }
    for (int i = 0; i < count; i++) {
      rows.set(indexes[i], nextTermNumber - 1);
    }
    for (int i = 0; i < count; i++) {
      for (int occurrence = 1; occurrence < frequencies[i]; occurrence++) {
        rows.set(indexes[i] + occurrence, nextTermNumber - 1);
      }
    }
    scratch.release(indexes);
  }
}
