package com.kavra.search.engine.postings.cooccurrence;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.parallel.StepRunner.Step;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceEncoder.EncodedIndex;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Location;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.UnitBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;

/**
 * Writes a {@link CooccurrenceFile} from a segment's finished postings. Confined to the merge's
 * thread.
 */
public final class CooccurrenceWriter {
  /** The pairs of terms in a document grow with the square of its length. */
  private static final float MAX_AVERAGE_LENGTH = 20;

  /** A term that more than one document in this many has is read fastest as a bitmap. */
  private static final int MIN_INVERSE_LEAD_DENSITY = 8;

  /**
   * The disk space for each posting of a numbered term. Rarer terms get no number once it is spent.
   */
  private static final int MAX_BYTES_PER_POSTING = 12;

  /** Keeps the arrays and the offsets of one index within the range of an int. */
  private static final long MAX_STEP_HEAP_BYTES = 4L << 30;

  private static final Location NO_INDEX = new Location(0, 0, 0, 0);

  private final CheckedOutput output;
  private final StepRunner runner;
  private final List<CooccurrenceFile.Entry> entries = new ArrayList<>();

  private CooccurrenceWriter(CheckedOutput output, StepRunner runner) {
    this.output = output;
    this.runner = runner;
  }

  /**
   * Returns about the most bytes of the file for {@code postings}, which is 0 if no field suits it.
   */
  public static long estimateDiskBytes(SegmentPostings postings) {
    return Arrays.stream(postings.getFieldOrdinals())
        .mapToLong(ordinal -> estimateDiskBytes(requireNonNull(postings.findField(ordinal))))
        .sum();
  }

  /** Returns the heap for each document that writing the file takes beside its steps. */
  public static int estimateHeapBytesPerDocument(SegmentPostings postings) {
    return Arrays.stream(postings.getFieldOrdinals())
        .mapToObj(ordinal -> requireNonNull(postings.findField(ordinal)))
        .filter(field -> estimateDiskBytes(field) > 0)
        .mapToInt(field -> ForwardIndex.estimateHeapBytesPerDocument(field.getAverageLength()))
        .max()
        .orElse(0);
  }

  /** Creates {@code fileName} with the indexes of the short text fields of {@code postings}. */
  public static void writeFile(
      Directory directory, String fileName, SegmentPostings postings, StepRunner runner)
      throws IOException {
    try (CheckedOutput output = new CheckedOutput(directory, fileName, CooccurrenceFile.FORMAT)) {
      CooccurrenceWriter writer = new CooccurrenceWriter(output, runner);
      for (int ordinal : postings.getFieldOrdinals()) {
        StoredField field = requireNonNull(postings.findField(ordinal));
        if (estimateDiskBytes(field) > 0) {
          writer.writeField(ordinal, field);
        }
      }
      output.writeTrailer(writer.entries, CooccurrenceFile.Entry::writeTo);
      output.finishFile();
    }
  }

  private static long estimateDiskBytes(StoredField field) {
    float length = field.getAverageLength();
    return !field.isCommonText() || length < 2 || length > MAX_AVERAGE_LENGTH
        ? 0
        : (long) Math.ceil(Math.min(length, FrequentTerm.MAX_POSTINGS_PER_DOCUMENT))
            * MAX_BYTES_PER_POSTING
            * field.getMaxDocument();
  }

  private void writeField(int ordinal, StoredField field) throws IOException {
    List<FrequentTerm> terms =
        FrequentTerm.selectTerms(field, field.getMaxDocument(), runner.getCancellationCheck());
    ForwardIndex forwardIndex = ForwardIndex.build(field, terms, field.getMaxDocument(), runner);
    if (forwardIndex == null) {
      return;
    }
    long endOffset = output.getOffset() + estimateDiskBytes(field);
    Iterator<FrequentTerm> unwrittenTerms = terms.iterator();
    runner.runSteps(
        IntStream.range(0, terms.size())
            .takeWhile(_ -> output.getOffset() < endOffset)
            .mapToObj(number -> createStep(field, terms.get(number), number, forwardIndex))
            .iterator(),
        (EncodedIndex index) -> {
          Location relative = index.location();
          Location location =
              new Location(
                  output.writeUnits(index.units()),
                  relative.size(),
                  relative.runsOffset(),
                  relative.directoryOffset());
          entries.add(new CooccurrenceFile.Entry(ordinal, unwrittenTerms.next().text(), location));
        });
  }

  private Step<EncodedIndex> createStep(
      StoredField field, FrequentTerm lead, int leadNumber, ForwardIndex forwardIndex) {
    long heapBytes =
        CooccurrenceEncoder.estimateHeapBytes(
            lead.documentCount(), forwardIndex.getPairCount(leadNumber));
    long maxHeapBytes =
        Math.max(
            runner.getMaxHeapBytes(), CooccurrenceEncoder.estimateHeapBytes(lead.documentCount()));
    return lead.documentCount() > field.getMaxDocument() / MIN_INVERSE_LEAD_DENSITY
            || heapBytes > Math.min(maxHeapBytes, MAX_STEP_HEAP_BYTES)
        ? new Step<>(0, _ -> new EncodedIndex(new UnitBuffer(), NO_INDEX))
        : new Step<>(
            heapBytes,
            cancellationCheck ->
                CooccurrenceEncoder.encodeIndex(
                    field, lead, leadNumber, forwardIndex, cancellationCheck));
  }
}
