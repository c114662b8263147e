package com.kavra.search.engine.search.nested;

import com.kavra.search.engine.column.ElementValues;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms of a nested field, with postings by element. They are converted from the stored
 * positions each time that they are opened.
 *
 * @param join from the documents
 * @param textValues for a text field, its {@link ElementValues#encodeText} values by element; null
 *     for a keyword field
 */
record ElementTerms(FieldTerms stored, ElementJoin join, @Nullable NumericColumn textValues)
    implements FieldTerms, FieldLengths {
  /** An element and its position while their arrays grow, and what tiers are built from. */
  private static final int OCCURRENCE_BYTES = 20;

  @Override
  public boolean hasPositions() {
    return textValues != null;
  }

  /** A keyword field stores no lengths, so it reports 1 also for an element without a value. */
  @Override
  public int get(int element) {
    if (textValues == null) {
      return 1;
    }
    long value = textValues.get(element);
    return value == NumericColumn.ABSENT ? MISSING : ElementValues.getTokenCount(value);
  }

  @Override
  public TermIterator openIterator() {
    return new ConvertingIterator(this, stored.openIterator());
  }

  private static final class ConvertingIterator implements TermIterator {
    private final ElementTerms field;
    private final TermIterator stored;
    private long reservedBytes;

    // The last element that was appended, and the number of its positions.
    private int lastElement;
    private int positionCount;

    ConvertingIterator(ElementTerms field, TermIterator stored) {
      this.field = field;
      this.stored = stored;
    }

    @Override
    public boolean seekExact(BytesRef term) {
      return stored.seekExact(term);
    }

    @Override
    public @Nullable BytesRef seekCeiling(BytesRef target) {
      return stored.seekCeiling(target);
    }

    @Override
    public @Nullable BytesRef nextTerm() {
      return stored.nextTerm();
    }

    @Override
    public TermPostings openPostings() {
      PostingsBuffer buffer = new PostingsBuffer(field.hasPositions());
      readPostings(buffer);
      return buffer.createView(field.join.getElementCount(), field);
    }

    @Override
    public void readPostings(PostingsBuffer target) {
      TermPostings postings = stored.openPostings();
      int occurrenceCount = postings.countOccurrences();
      // Only the readers of text, for phrases and sums of terms, hold several terms at once.
      CurrentTask.releaseMemory(field.hasPositions() ? 0 : reservedBytes);
      reservedBytes = (long) occurrenceCount * OCCURRENCE_BYTES;
      CurrentTask.reserveMemory(reservedBytes);
      target.reserveDocuments(Math.min(occurrenceCount, field.join.getElementCount()));
      lastElement = -1;
      postings.visitOccurrences(
          (document, position) -> appendOccurrence(document, position, target));
    }

    private void appendOccurrence(int document, int position, PostingsBuffer target) {
      int element =
          ElementValues.findElement(
              field.textValues, field.join.getStart(document), lastElement, position);
      if (element == lastElement) {
        target.appendLaterPosition(position, /* isSecond= */ ++positionCount == 2);
      } else {
        target.appendDocument(element, position);
        lastElement = element;
        positionCount = 1;
      }
    }
  }
}
