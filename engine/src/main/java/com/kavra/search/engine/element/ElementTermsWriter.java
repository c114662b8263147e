package com.kavra.search.engine.element;

import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.ElementValues;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.element.ElementTermsFile.Description;
import com.kavra.search.engine.element.ElementTermsFile.FieldTerm;
import com.kavra.search.engine.element.ElementTermsFile.SetLocation;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes an {@link ElementTermsFile} from a segment's finished postings. Used once. */
public final class ElementTermsWriter {
  /** A search converts a term with fewer occurrences in some microseconds. */
  private static final int MIN_OCCURRENCE_COUNT = 256;

  /** Bounds the terms of a field whose descriptions are on the heap. */
  private static final int MAX_TERM_COUNT = 1024;

  private static final int MAX_TERM_BYTES = 256;

  private final Directory directory;
  private final String fileName;
  private final Runnable cancellationCheck;
  private final List<Description> descriptions = new ArrayList<>();
  private @Nullable CheckedOutput output;

  private ElementTermsWriter(Directory directory, String fileName, Runnable cancellationCheck) {
    this.directory = directory;
    this.fileName = fileName;
    this.cancellationCheck = cancellationCheck;
  }

  /** Creates the file of the segment {@code baseName}, unless it would be empty. */
  public static void writeFile(
      Directory directory,
      String baseName,
      SegmentPostings postings,
      StoredColumnsFile columns,
      Mapping mapping,
      Runnable cancellationCheck)
      throws IOException {
    ElementTermsWriter writer =
        new ElementTermsWriter(
            directory, baseName + "." + ElementTermsFile.EXTENSION, cancellationCheck);
    try {
      for (FieldMapping field : mapping.getFields()) {
        StoredField terms = postings.findField(field.ordinal());
        ElementStarts starts = columns.findLevelOf(field, mapping.getLevels());
        NumericColumn texts = columns.findElementValues(field.ordinal());
        if (terms != null
            && starts != null
            && (field.type() == FieldType.TEXT) == (texts != null)) {
          writer.writeField(field.ordinal(), terms, starts, texts);
        }
      }
      if (writer.output != null) {
        writer.output.writeTrailer(writer.descriptions, Description::writeTo);
        writer.output.finishFile();
      }
    } finally {
      IOUtils.close(writer.output);
    }
  }

  private void writeField(
      int ordinal, StoredField terms, ElementStarts starts, @Nullable NumericColumn texts)
      throws IOException {
    long occurrenceCount = 0;
    long maxCount = 0;
    TermIterator iterator = terms.openIterator();
    while (iterator.nextTerm() != null) {
      cancellationCheck.run();
      int count = iterator.countOccurrences();
      occurrenceCount += count;
      maxCount = Math.max(maxCount, count);
    }
    long minCount = Math.max(MIN_OCCURRENCE_COUNT, occurrenceCount / MAX_TERM_COUNT);
    if (maxCount < minCount) {
      return;
    }

    float averageLength =
        texts == null ? 1 : Math.max(1, (float) occurrenceCount / starts.getElementCount());
    iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      cancellationCheck.run();
      int count = iterator.countOccurrences();
      if (count >= minCount && term.length <= MAX_TERM_BYTES) {
        FieldTerm key = new FieldTerm(ordinal, BytesRef.deepCopyOf(term));
        TermConverter converter = new TermConverter(starts, texts, averageLength, count);
        iterator.openPostings().visitOccurrences(converter);
        descriptions.add(writeTerm(key, converter));
      }
    }
  }

  private Description writeTerm(FieldTerm key, TermConverter term) throws IOException {
    if (output == null) {
      output = new CheckedOutput(directory, fileName, ElementTermsFile.FORMAT);
    }
    int elementCount = term.starts.getElementCount();
    SetLocation elements = writeSet(term.elements, elementCount, output);
    SetLocation repeating = writeSet(term.repeating, elementCount, output);
    long laterStartsOffset = CheckedFile.alignToLine(output.getOffset());
    int laterStartBits = PackedInts.computeBitWidth(term.laterStarts.topInt());
    if (repeating.size() > 0) {
      LineInts.writeValues(
          term.laterStarts::getInt, term.laterStarts.size(), laterStartBits, output);
    }
    return new Description(
        key,
        elementCount,
        elements,
        repeating,
        laterStartsOffset,
        laterStartBits,
        term.maxFrequency,
        term.maxSaturation,
        term.averageLength);
  }

  private static SetLocation writeSet(IntArrayList members, int elementCount, CheckedOutput output)
      throws IOException {
    if (members.isEmpty()) {
      return new SetLocation(0, 0, 0);
    }
    UnitBuffer units = new UnitBuffer();
    ElementTermsFile.createLayout(elementCount)
        .writeSet(members.elements(), members.size(), new RecordWriter(), units);
    long length = units.getOffset();
    long offset = output.writeUnits(units);
    return new SetLocation(offset, offset + length, members.size());
  }

  /** Collects the elements of one term's occurrences. */
  private static final class TermConverter implements TermPostings.OccurrenceVisitor {
    private final ElementStarts starts;
    private final @Nullable NumericColumn texts;
    private final float averageLength;
    private final IntArrayList elements;
    private final IntArrayList repeating = new IntArrayList();
    private final IntArrayList laterStarts = IntArrayList.of(0);
    private int lastElement = -1;
    private int frequency;
    private int maxFrequency;
    private float maxSaturation;

    TermConverter(
        ElementStarts starts,
        @Nullable NumericColumn texts,
        float averageLength,
        int occurrenceCount) {
      this.starts = starts;
      this.texts = texts;
      this.averageLength = averageLength;
      elements = new IntArrayList(Math.min(occurrenceCount, starts.getElementCount()));
    }

    @Override
    public void visitOccurrence(int document, int position) {
      int element =
          ElementValues.findElement(texts, starts.getStart(document), lastElement, position);
      if (element != lastElement) {
        elements.add(element);
        lastElement = element;
        frequency = 1;
      } else if (texts != null) {
        if (++frequency == 2) {
          repeating.add(element);
          laterStarts.add(laterStarts.topInt());
        }
        laterStarts.set(repeating.size(), laterStarts.topInt() + 1);
      }
      int length = texts == null ? 1 : ElementValues.getTokenCount(texts.get(element));
      maxFrequency = Math.max(maxFrequency, frequency);
      maxSaturation =
          Math.max(
              maxSaturation,
              frequency * Bm25.computeInverseNorm(Bm25.encodeLength(length), averageLength));
    }
  }
}
