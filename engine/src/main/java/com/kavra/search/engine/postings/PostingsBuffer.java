package com.kavra.search.engine.postings;

import com.google.common.collect.ImmutableList;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.scheduler.CurrentTask;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * The parts of {@link TermPostings} in growable arrays, into which a buffer chunk decodes a term
 * and a merge concatenates it. Not thread-safe.
 */
public final class PostingsBuffer {
  private static final int[] NO_INTS = {};

  /** Only repeated positions are not bounded by the document count of a chunk. */
  private static final int MIN_RESERVED_BYTES = 64 << 10;

  private final boolean hasPositions;
  private final int pageLength;

  /** The later positions that precede {@link #laterPositions}. Replaced, since views share it. */
  private List<int[]> fullPositionPages = List.of();

  int[] documents = NO_INTS;
  int[] firstPositions = NO_INTS;
  int size;
  int[] repeatingDocuments = NO_INTS;

  /** Has {@link #repeatingCount} + 1 elements, the last of which counts {@link #laterPositions}. */
  int[] laterStarts = new int[1];

  int[] laterPositions = NO_INTS;
  int repeatingCount;
  private long reservedPositionBytes;

  /** Reused by {@link #buildTiers(OutputField)}. */
  private float[] scratchSaturations = {};

  public PostingsBuffer(boolean hasPositions) {
    this(hasPositions, /* pageLength= */ Integer.MAX_VALUE);
  }

  private PostingsBuffer(boolean hasPositions, int pageLength) {
    this.hasPositions = hasPositions;
    this.pageLength = pageLength;
  }

  /**
   * Returns a buffer for a search, which only appends occurrences and reads a view. It keeps later
   * positions in pages, so that no step allocates or copies all of them.
   */
  public static PostingsBuffer createPaged(boolean hasPositions) {
    return new PostingsBuffer(hasPositions, PagedInts.PAGE_LENGTH);
  }

  /** Returns a buffer with no positions, which serves only {@link #buildTiers}. */
  static PostingsBuffer copyFrequencies(TermFrequencies source) {
    PostingsBuffer buffer = new PostingsBuffer(/* hasPositions= */ false);
    buffer.size = source.getDocuments().getSize();
    buffer.documents = new int[buffer.size];
    source.getDocuments().copyMembers(0, buffer.documents, 0, buffer.size);
    buffer.repeatingCount = source.getRepeatingDocuments().getSize();
    buffer.reserveRepeats(0);
    source
        .getRepeatingDocuments()
        .copyMembers(0, buffer.repeatingDocuments, 0, buffer.repeatingCount);
    source.getLaterStarts().copyTo(0, buffer.laterStarts, 0, buffer.repeatingCount + 1);
    return buffer;
  }

  /** Makes room for {@code count} more documents. */
  public void reserveDocuments(int count) {
    documents = ArrayUtil.grow(documents, size + count);
    firstPositions = ArrayUtil.grow(firstPositions, size + count);
  }

  /**
   * Takes ownership of {@code array} as the storage of later positions, if there is none yet and
   * the present array is shorter. Returns whether it did.
   */
  public boolean tryAdoptPositionArray(int[] array) {
    boolean isAdopted =
        hasPositions
            && getLaterPositionCount() == 0
            && laterPositions.length < array.length
            && array.length <= pageLength;
    if (isAdopted) {
      laterPositions = array;
    }
    return isAdopted;
  }

  /** Appends a document, for which there is room, with the term's lowest position in it. */
  public void appendDocument(int document, int firstPosition) {
    documents[size] = document;
    firstPositions[size++] = firstPosition;
  }

  /**
   * Appends another position in the last document, unless the field has no positions.
   *
   * @param isSecond whether that document has one position so far
   */
  public void appendLaterPosition(int position, boolean isSecond) {
    if (!hasPositions) {
      return;
    }
    int positionCount = getLaterPositionCount();
    if (isSecond) {
      reserveRepeats(1);
      repeatingDocuments[repeatingCount++] = documents[size - 1];
    }
    int index = positionCount - fullPositionPages.size() * PagedInts.PAGE_LENGTH;
    if (index == pageLength) {
      fullPositionPages =
          ImmutableList.<int[]>builder().addAll(fullPositionPages).add(laterPositions).build();
      laterPositions = new int[pageLength];
      index = 0;
    }
    laterPositions = ArrayUtil.grow(laterPositions, index + 1);
    laterPositions[index] = position;
    laterStarts[repeatingCount] = positionCount + 1;
  }

  /** Charges the current task for the later positions that were added since the last call. */
  public void reservePositionMemory() {
    long positionBytes = getLaterPositionCapacity() * Integer.BYTES;
    if (positionBytes >= MIN_RESERVED_BYTES && positionBytes > reservedPositionBytes) {
      CurrentTask.reserveMemory(positionBytes - reservedPositionBytes);
      reservedPositionBytes = positionBytes;
    }
  }

  /**
   * Returns the content, after which this buffer must not change.
   *
   * @param lengths the lengths of the field, from which the tiers are built when first needed
   */
  public TermPostings createView(int maxDocument, FieldLengths lengths) {
    reservePositionMemory();
    CurrentTask.pollPreemption();
    return new DecodedPostings(
        this,
        DocumentSet.fromSortedArray(documents, size, maxDocument),
        DocumentSet.fromSortedArray(repeatingDocuments, repeatingCount, maxDocument),
        findMaxFrequency(0),
        bm25 -> buildTiers(lengths, bm25));
  }

  void visitOccurrences(TermPostings.OccurrenceVisitor visitor) {
    for (int rank = 0, repeatRank = 0; rank < size; rank++) {
      CurrentTask.pollPreemption();
      int document = documents[rank];
      visitor.visitOccurrence(document, firstPositions[rank]);
      if (repeatRank < repeatingCount && repeatingDocuments[repeatRank] == document) {
        for (int i = laterStarts[repeatRank++]; i < laterStarts[repeatRank]; i++) {
          visitor.visitOccurrence(document, laterPositions[i]);
        }
      }
    }
  }

  void clear() {
    size = 0;
    repeatingCount = 0;
  }

  IntSequence createLaterPositionView() {
    return fullPositionPages.isEmpty()
        ? IntSequence.wrap(laterPositions)
        : new PagedInts(fullPositionPages, laterPositions);
  }

  long getLaterPositionCapacity() {
    return (long) fullPositionPages.size() * PagedInts.PAGE_LENGTH + laterPositions.length;
  }

  int getLaterPositionCount() {
    return laterStarts[repeatingCount];
  }

  /** Appends the documents of {@code postings}. */
  void appendPostings(TermPostings postings) {
    DocumentSet source = postings.getDocuments();

    int count = source.getSize();
    reserveDocuments(count);
    source.copyMembers(0, documents, size, count);
    if (hasPositions) {
      postings.getFirstPositions().copyTo(0, firstPositions, size, count);
      appendRepeats(postings);
    }
    size += count;
  }

  /**
   * Has the effect of {@link #appendPostings} and {@link #renumberDocuments}, but reads positions
   * only for the documents that {@code documentMap} selects.
   */
  void appendSelectedPostings(TermPostings postings, DocumentMap documentMap) {
    DocumentSet source = postings.getDocuments();
    int oldSize = size;
    int end = oldSize + source.getSize();
    reserveDocuments(source.getSize());
    source.copyMembers(0, documents, oldSize, source.getSize());
    for (int start = oldSize; start < end; start += Long.SIZE) {
      long selected = documentMap.matchSelected(documents, start, Math.min(end, start + Long.SIZE));
      for (; selected != 0; selected &= selected - 1) {
        int index = start + Long.numberOfTrailingZeros(selected);
        // The rank stands in for the position until the loop below reads it.
        appendDocument(documents[index], index - oldSize);
      }
    }
    documentMap.renumber(documents, oldSize, size);
    if (hasPositions && size > oldSize) {
      int[] positions = copyValues(postings.getFirstPositions(), source.getSize());
      for (int i = oldSize; i < size; i++) {
        firstPositions[i] = positions[firstPositions[i]];
      }
      appendSelectedRepeats(postings, documentMap);
    }
  }

  /**
   * Gives the documents that were appended since this buffer had {@code oldSize} documents and
   * {@code oldRepeatingCount} repeating ones their new numbers, and removes those that have none.
   */
  void renumberDocuments(int oldSize, int oldRepeatingCount, DocumentMap documentMap) {
    // Loops of their own, because cache misses do not overlap across the stores below.
    documentMap.renumber(documents, oldSize, size);
    documentMap.renumber(repeatingDocuments, oldRepeatingCount, repeatingCount);
    int keptCount = oldSize;
    for (int i = oldSize; i < size; i++) {
      int document = documents[i];
      int position = firstPositions[i];
      documents[keptCount] = document;
      firstPositions[keptCount] = position;
      keptCount += ~document >>> 31;
    }
    size = keptCount;
    keptCount = oldRepeatingCount;
    int start = laterStarts[oldRepeatingCount];
    for (int i = oldRepeatingCount; i < repeatingCount; i++) {
      int document = repeatingDocuments[i];
      int end = laterStarts[i + 1];
      if (document >= 0) {
        int position = laterStarts[keptCount];
        for (int j = start; j < end; j++) {
          laterPositions[position++] = laterPositions[j];
        }
        repeatingDocuments[keptCount++] = document;
        laterStarts[keptCount] = position;
      }
      start = end;
    }
    repeatingCount = keptCount;
  }

  /**
   * Returns the highest frequency in the repeating documents from {@code firstRepeatRank}, or 1.
   */
  int findMaxFrequency(int firstRepeatRank) {
    int maxFrequency = 1;
    for (int rank = firstRepeatRank; rank < repeatingCount; rank++) {
      maxFrequency = Math.max(maxFrequency, getRepeatFrequency(rank));
    }
    return maxFrequency;
  }

  private int getRepeatFrequency(int repeatRank) {
    return 1 + laterStarts[repeatRank + 1] - laterStarts[repeatRank];
  }

  /** Returns the tiers of the content, in a field that has {@code lengths}. */
  ImpactTiers buildTiers(FieldLengths lengths, Bm25 searchFunction) {
    Bm25 bm25 = searchFunction.withDefaultParameters();
    float[] saturations = new float[size];
    for (int rank = 0; rank < size; rank++) {
      saturations[rank] =
          bm25.computeSaturation(1, Bm25.encodeLength(lengths.get(documents[rank])));
    }
    return buildTiers(saturations, bm25);
  }

  /** Returns the tiers of the content, which is a term of {@code field}. */
  ImpactTiers buildTiers(OutputField field) {
    if (scratchSaturations.length < size) {
      scratchSaturations = new float[documents.length];
    }
    float[] saturations = scratchSaturations;
    // A loop of its own, so that the cache misses overlap.
    for (int rank = 0; rank < size; rank++) {
      saturations[rank] = (float) field.getStoredLength(documents[rank]);
    }
    for (int rank = 0; rank < size; rank++) {
      int norm = Bm25.encodeLength(Math.max(0, (int) saturations[rank] - 1));
      saturations[rank] = field.bm25().computeSaturation(1, norm);
    }
    return buildTiers(saturations, field.bm25());
  }

  /**
   * Returns the tiers, given by rank the {@code saturations} of one occurrence, which it
   * overwrites.
   */
  private ImpactTiers buildTiers(float[] saturations, Bm25 bm25) {
    for (int rank = 0, repeatRank = 0; repeatRank < repeatingCount; rank++) {
      if (documents[rank] == repeatingDocuments[repeatRank]) {
        saturations[rank] *= (float) getRepeatFrequency(repeatRank++);
      }
    }
    return ImpactTiersBuilder.buildTiers(documents, saturations, size, bm25.getAverageLength());
  }

  private void appendRepeats(TermPostings postings) {
    DocumentSet source = postings.getRepeatingDocuments();

    int count = source.getSize();
    if (count == 0) {
      return;
    }
    reserveRepeats(count);
    source.copyMembers(0, repeatingDocuments, repeatingCount, count);
    int oldPositionCount = getLaterPositionCount();
    postings.getLaterStarts().copyTo(0, laterStarts, repeatingCount, count + 1);

    for (int i = repeatingCount; i <= repeatingCount + count; i++) {
      laterStarts[i] += oldPositionCount;
    }
    repeatingCount += count;
    laterPositions = ArrayUtil.grow(laterPositions, getLaterPositionCount());
    postings
        .getLaterPositions()
        .copyTo(0, laterPositions, oldPositionCount, getLaterPositionCount() - oldPositionCount);
  }

  private void appendSelectedRepeats(TermPostings postings, DocumentMap documentMap) {
    DocumentSet source = postings.getRepeatingDocuments();
    int count = source.getSize();
    if (count == 0) {
      return;
    }
    int oldCount = repeatingCount;
    reserveRepeats(count);
    source.copyMembers(0, repeatingDocuments, oldCount, count);
    int[] starts = copyValues(postings.getLaterStarts(), count + 1);
    IntSequence positions = postings.getLaterPositions();
    for (int rank = 0; rank < count; rank++) {
      int document = repeatingDocuments[oldCount + rank];
      if (documentMap.contains(document)) {
        int start = starts[rank];
        int length = starts[rank + 1] - start;
        int offset = getLaterPositionCount();
        laterPositions = ArrayUtil.grow(laterPositions, offset + length);
        positions.copyTo(start, laterPositions, offset, length);
        repeatingDocuments[repeatingCount++] = documentMap.get(document);
        laterStarts[repeatingCount] = offset + length;
      }
    }
  }

  private static int[] copyValues(IntSequence source, int count) {
    int[] values = new int[count];
    source.copyTo(0, values, 0, count);
    return values;
  }

  private void reserveRepeats(int count) {
    repeatingDocuments = ArrayUtil.grow(repeatingDocuments, repeatingCount + count);
    laterStarts = ArrayUtil.grow(laterStarts, repeatingCount + count + 1);
  }
}
