package com.kavra.search.engine.ordinals;

import static com.kavra.search.engine.ordinals.StoredOrdinals.BITMAP_WORD_COUNT;
import static com.kavra.search.engine.ordinals.StoredOrdinals.DOCUMENTS_PER_LINE;
import static java.util.Objects.requireNonNull;
import static org.apache.lucene.util.packed.PackedInts.getMutable;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.ordinals.StoredOrdinals.Counts;
import com.kavra.search.engine.ordinals.StoredOrdinals.Description;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.UnitBuffer;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts.Mutable;
import org.jspecify.annotations.Nullable;

/** Inverts the finished postings of one keyword field into an {@link OrdinalsFile}. Used once. */
public final class OrdinalsWriter {
  /** Keeps the arrays of a field at 20 bytes a document, like the steps of a merge. */
  private static final int MAX_MEAN_VALUE_COUNT = 4;

  /** A field is left out if fewer than one document in this many has it. Its inversion is fast. */
  private static final int MAX_SPARSITY = 256;

  /** The limit of a field's values, and of its terms' bytes, which must fit arrays. */
  private static final int MAX_ARRAY_LENGTH = 1 << 29;

  /** A nested field with more terms, such as a SKU, is hardly ever a facet. */
  private static final int MAX_NESTED_TERM_COUNT = 1 << 16;

  /** The limit of a nested field's arrays, for each document of the segment. */
  private static final int MAX_NESTED_BYTES_PER_DOCUMENT = 20;

  private final StoredField field;

  /** Present for a nested field, whose <em>documents</em> are then its elements. */
  private final @Nullable ElementStarts elements;

  private final int maxDocument;
  private final Runnable cancellationCheck;
  private final int[] batch = new int[Scratch.BATCH_SIZE];

  /** The documents that have a value, in whole lines. */
  private final long[] bitmap;

  /** For each word of {@link #bitmap}, and for its end, the bits of the earlier words. */
  private final int[] ranks;

  // The sums of the last pass over the postings.
  private long valueCount;
  private long termByteCount;

  /** Receives a document of the term with {@code ordinal}. */
  private interface PostingVisitor {
    void visitPosting(int document, int ordinal);
  }

  private OrdinalsWriter(
      StoredField field, @Nullable ElementStarts elements, Runnable cancellationCheck) {
    this.elements = elements;
    maxDocument = elements == null ? field.getMaxDocument() : elements.getElementCount();
    this.field = field;
    this.cancellationCheck = cancellationCheck;
    bitmap = new long[Math.ceilDiv(maxDocument, DOCUMENTS_PER_LINE) * BITMAP_WORD_COUNT];
    ranks = new int[bitmap.length + 1];
  }

  /**
   * Creates the file under {@code baseName}, unless {@code postings} have no keyword field.
   *
   * @param nestedKeywords the elements of each nested keyword field that may be stored, by ordinal
   */
  public static void writeFile(
      Directory directory,
      String baseName,
      SegmentPostings postings,
      Map<Integer, ElementStarts> nestedKeywords,
      Runnable cancellationCheck)
      throws IOException {
    // The keywords of nested fields have positions.
    int[] fieldOrdinals =
        Arrays.stream(postings.getFieldOrdinals())
            .filter(
                ordinal -> {
                  StoredField field = requireNonNull(postings.findField(ordinal));
                  return !field.hasPositions()
                      || (nestedKeywords.containsKey(ordinal)
                          && field.getTermCount() <= MAX_NESTED_TERM_COUNT);
                })
            .toArray();
    if (fieldOrdinals.length == 0) {
      return;
    }
    try (CheckedOutput output =
        new CheckedOutput(
            directory, baseName + "." + OrdinalsFile.EXTENSION, OrdinalsFile.FORMAT)) {
      List<Description> descriptions = new ArrayList<>();
      for (int fieldOrdinal : fieldOrdinals) {
        OrdinalsWriter writer =
            new OrdinalsWriter(
                requireNonNull(postings.findField(fieldOrdinal)),
                nestedKeywords.get(fieldOrdinal),
                cancellationCheck);
        Counts counts = writer.countValues();
        if (counts != null) {
          descriptions.add(writer.writeField(fieldOrdinal, counts, output));
        }
      }
      output.writeTrailer(descriptions, Description::writeTo);
      output.finishFile();
    }
  }

  /** Fills the bitmap and its ranks. Returns null if the field is left out. */
  private @Nullable Counts countValues() {
    visitPostings((document, _) -> bitmap[document / Long.SIZE] |= 1L << document);
    for (int i = 0; i < bitmap.length; i++) {
      ranks[i + 1] = ranks[i] + Long.bitCount(bitmap[i]);
    }
    int documentCount = ranks[bitmap.length];
    long arrayBits =
        Math.max(valueCount, maxDocument) * PackedInts.computeBitWidth(field.getTermCount())
            + (valueCount > documentCount ? (long) maxDocument * Integer.SIZE : 0);
    return documentCount <= maxDocument / MAX_SPARSITY
            || (elements != null
                && arrayBits / Byte.SIZE
                    > (long) MAX_NESTED_BYTES_PER_DOCUMENT * field.getMaxDocument())
            || valueCount > (long) MAX_MEAN_VALUE_COUNT * maxDocument
            || Math.max(valueCount, termByteCount) > MAX_ARRAY_LENGTH
        ? null
        : new Counts(maxDocument, documentCount, (int) valueCount, (int) termByteCount);
  }

  private Description writeField(int fieldOrdinal, Counts counts, CheckedOutput output)
      throws IOException {
    long bitmapOffset = CheckedFile.alignToLine(output.getOffset());
    boolean isSparse = counts.isSparse();
    if (isSparse) {
      writeBitmap(output);
    }
    int slotCount = isSparse ? counts.documentCount() : counts.maxDocument();
    long startsOffset = output.getOffset();
    int valueBits = PackedInts.computeBitWidth(field.getTermCount());
    Mutable values =
        getMutable(
            counts.isMultiValued() ? counts.valueCount() : slotCount,
            valueBits,
            /* acceptableOverheadRatio= */ 0);
    if (counts.isMultiValued()) {
      int[] starts = new int[slotCount + 1];
      visitPostings((document, _) -> starts[getSlot(document, isSparse) + 1]++);
      for (int slot = 0; slot < slotCount; slot++) {
        starts[slot + 1] += starts[slot];
      }
      writeInts(starts, counts.valueCount(), output);
      visitPostings(
          (document, ordinal) -> values.set(starts[getSlot(document, isSparse)]++, ordinal + 1));
    } else {
      visitPostings((document, ordinal) -> values.set(getSlot(document, isSparse), ordinal + 1));
    }
    long valuesOffset = output.getOffset();
    LineInts.writeValues(values::get, values.size(), valueBits, output);
    return new Description(fieldOrdinal, counts, bitmapOffset, startsOffset, valuesOffset);
  }

  private int getSlot(int document, boolean isSparse) {
    int wordIndex = document / Long.SIZE;
    return isSparse
        ? ranks[wordIndex] + Long.bitCount(bitmap[wordIndex] & ~(-1L << document))
        : document;
  }

  private void writeBitmap(CheckedOutput output) throws IOException {
    UnitBuffer lines = new UnitBuffer();
    long[] words = CheckedFile.createLineBuffer();
    for (int start = 0; start < bitmap.length; start += BITMAP_WORD_COUNT) {
      System.arraycopy(bitmap, start, words, 0, BITMAP_WORD_COUNT);
      words[BITMAP_WORD_COUNT] = ranks[start];
      lines.writeLine(words);
    }
    output.writeUnits(lines);
  }

  private static void writeInts(int[] values, int maxValue, CheckedOutput output)
      throws IOException {
    LineInts.writeValues(
        index -> values[index], values.length, PackedInts.computeBitWidth(maxValue), output);
  }

  /** A nested keyword has its element as its position, which a repeated value repeats. */
  private void visitElements(
      TermPostings postings, ElementStarts starts, int ordinal, PostingVisitor visitor) {
    cancellationCheck.run();
    int[] lastElement = {-1};
    postings.visitOccurrences(
        (document, position) -> {
          int element = starts.getStart(document) + position;
          if (element != lastElement[0]) {
            lastElement[0] = element;
            valueCount++;
            visitor.visitPosting(element, ordinal);
          }
        });
  }

  private void visitPostings(PostingVisitor visitor) {
    valueCount = 0;
    termByteCount = 0;
    TermIterator terms = field.openIterator();
    int ordinal = 0;
    for (BytesRef term = terms.nextTerm(); term != null; term = terms.nextTerm(), ordinal++) {
      termByteCount += term.length;
      if (elements != null) {
        visitElements(terms.openPostings(), elements, ordinal, visitor);
        continue;
      }
      DocumentSetReader documents = new DocumentSetReader(terms.openPostings().getDocuments());
      while (documents.hasMore()) {
        cancellationCheck.run();
        int count = documents.readBatch(batch);
        valueCount += count;
        for (int i = 0; i < count; i++) {
          visitor.visitPosting(batch[i], ordinal);
        }
      }
    }
  }
}
