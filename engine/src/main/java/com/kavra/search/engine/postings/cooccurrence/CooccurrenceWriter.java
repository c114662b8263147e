package com.kavra.search.engine.postings.cooccurrence;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.parallel.StepRunner.Step;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceEncoder.EncodedIndex;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Location;
import com.kavra.search.engine.postings.file.UnitBuffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;

/**
 * Writes {@link CooccurrenceFile}s from a segment's finished postings, within a {@link
 * CooccurrenceBudget}. Confined to the merge's thread.
 */
public final class CooccurrenceWriter {
  /** The pairs of terms in a document grow with the square of its length. */
  private static final float MAX_AVERAGE_LENGTH = 20;

  // The most disk space for each token of a field.
  private static final int SINGLE_FILE_BYTES_PER_TOKEN = 12;
  private static final int PARTS_BYTES_PER_TOKEN = 16;

  /** Keeps the arrays, the members and the offsets of one index within the range of an int. */
  private static final long MAX_STEP_HEAP_BYTES = 4L << 30;

  /** What one index may take even if the steps of a small segment have less. */
  private static final long MIN_STEP_HEAP_BYTES = 4 << 20;

  /** A {@link CooccurrenceBudget} for each document. It is 0 if no field suits an index. */
  public record DocumentCost(int diskBytes, int heapBytes) {}

  private final SegmentPostings postings;
  private final CooccurrenceBudget budget;
  private final List<FrequentTerm> keywords;
  private final CooccurrenceOutput output;
  private final StepRunner runner;

  // The current field: the number of its next term, and whether that term did not fit.
  private int nextNumber;
  private boolean isFull;

  private CooccurrenceWriter(
      SegmentPostings postings,
      CooccurrenceBudget budget,
      List<FrequentTerm> keywords,
      CooccurrenceOutput output,
      StepRunner runner) {
    this.postings = postings;
    this.budget = budget;
    this.keywords = keywords;
    this.output = output;
    this.runner = runner;
  }

  /** Returns the budget that does not limit the files of {@code postings}. */
  public static DocumentCost estimateCost(SegmentPostings postings, CooccurrenceFormat format) {
    boolean hasParts = format == CooccurrenceFormat.PARTS;
    int diskBytes = 0;
    int heapBytes = 0;
    for (int ordinal : streamIndexedOrdinals(postings).toArray()) {
      int length = (int) Math.ceil(requireNonNull(postings.findField(ordinal)).getAverageLength());
      int tokenCount =
          hasParts ? length : Math.min(length, FrequentTerm.MAX_SINGLE_FILE_POSTINGS_PER_DOCUMENT);
      int keywordCount = hasParts ? FrequentTerm.MAX_KEYWORDS_PER_DOCUMENT : 0;
      diskBytes += tokenCount * (hasParts ? PARTS_BYTES_PER_TOKEN : SINGLE_FILE_BYTES_PER_TOKEN);
      heapBytes =
          Math.max(heapBytes, ForwardIndex.estimateHeapBytesPerDocument(keywordCount + tokenCount));
    }
    return new DocumentCost(diskBytes, heapBytes);
  }

  /** Returns whether the parts of {@code existing} have every index that {@code postings} can. */
  public static boolean isComplete(SegmentPostings postings, SegmentCooccurrences existing) {
    return streamIndexedOrdinals(postings).allMatch(existing::isFieldComplete);
  }

  /**
   * Creates files under {@code baseName} with the indexes of the short text fields of {@code
   * postings} that the parts of {@code existing} lack, as far as they fit {@code budget}.
   */
  public static void writeFiles(
      Directory directory,
      String baseName,
      SegmentPostings postings,
      SegmentCooccurrences existing,
      CooccurrenceBudget budget,
      StepRunner runner)
      throws IOException {
    List<FieldPlan> plans =
        streamIndexedOrdinals(postings)
            .filter(ordinal -> !existing.isFieldComplete(ordinal))
            .mapToObj(ordinal -> planField(postings, ordinal, existing, budget, runner))
            .toList();
    FieldPlan.divideBudget(plans, budget.diskBytes());
    List<FrequentTerm> keywords =
        budget.format() == CooccurrenceFormat.PARTS
            ? FrequentTerm.selectKeywords(postings, runner.getCancellationCheck())
            : List.of();
    try (CooccurrenceOutput output =
        new CooccurrenceOutput(
            directory, baseName, budget.format(), keywords, existing.getNextPartNumber())) {
      CooccurrenceWriter writer =
          new CooccurrenceWriter(postings, budget, keywords, output, runner);
      long plannedBytes = plans.stream().mapToLong(FieldPlan::getPlannedBytes).sum();
      for (FieldPlan plan : plans) {
        // What a field does not use goes to the later ones.
        double share = (double) plan.getPlannedBytes() / (double) Math.max(1, plannedBytes);
        plannedBytes -= plan.getPlannedBytes();
        writer.writeField(
            plan, (long) (share * (double) (budget.diskBytes() - output.estimateBytes())));
      }
      output.finishFiles();
    }
  }

  private static IntStream streamIndexedOrdinals(SegmentPostings postings) {
    return Arrays.stream(postings.getFieldOrdinals())
        .filter(
            ordinal -> {
              StoredField field = requireNonNull(postings.findField(ordinal));
              return field.isCommonText()
                  && field.getAverageLength() >= 2
                  && field.getAverageLength() <= MAX_AVERAGE_LENGTH;
            });
  }

  private static FieldPlan planField(
      SegmentPostings postings,
      int ordinal,
      SegmentCooccurrences existing,
      CooccurrenceBudget budget,
      StepRunner runner) {
    FieldCooccurrences indexed = existing.findField(ordinal);
    return new FieldPlan(
        ordinal,
        requireNonNull(postings.findField(ordinal)),
        FrequentTerm.selectTerms(postings, ordinal, budget.format(), runner.getCancellationCheck()),
        indexed == null ? 0 : indexed.getTermCount(),
        budget);
  }

  private void writeField(FieldPlan plan, long diskBytes) throws IOException {
    int maxDocument = plan.field.getMaxDocument();
    List<FrequentTerm> terms =
        FrequentTerm.limitPostings(
            plan.listTerms(diskBytes),
            ForwardIndex.computeMaxPostingCount(budget.heapBytes(), maxDocument)
                - FrequentTerm.sumPostings(keywords));
    if (!plan.terms.isEmpty() && terms.size() <= plan.firstNumber) {
      return;
    }
    ForwardIndex forwardIndex =
        terms.isEmpty() ? null : ForwardIndex.build(postings, maxDocument, keywords, terms, runner);
    if (forwardIndex == null) {
      output.addUnindexedField(plan);
      return;
    }
    CooccurrenceEncoder encoder =
        new CooccurrenceEncoder(plan.field, forwardIndex, budget.format());
    long maxBytes = output.estimateBytes() + diskBytes;
    nextNumber = plan.firstNumber;
    isFull = false;
    runner.runSteps(
        IntStream.range(plan.firstNumber, terms.size())
            .takeWhile(_ -> !isFull)
            .mapToObj(number -> createStep(encoder, number, terms.get(number), maxDocument))
            .iterator(),
        (EncodedIndex index) -> {
          isFull = isFull || !output.tryAddIndex(plan, nextNumber, index, maxBytes);
          nextNumber += isFull ? 0 : 1;
        });
    output.finishPart(plan, nextNumber, /* isLast= */ nextNumber == plan.terms.size());
  }

  private Step<EncodedIndex> createStep(
      CooccurrenceEncoder encoder, int leadNumber, FrequentTerm lead, int maxDocument) {
    int size = lead.documentCount();
    long heapBytes = encoder.estimateHeapBytes(leadNumber, size);
    return !budget.format().isLead(size, maxDocument)
            || heapBytes
                > Math.clamp(runner.getMaxHeapBytes(), MIN_STEP_HEAP_BYTES, MAX_STEP_HEAP_BYTES)
        ? new Step<>(0, _ -> new EncodedIndex(new UnitBuffer(), Location.NO_INDEX))
        : new Step<>(
            heapBytes,
            cancellationCheck -> encoder.encodeIndex(leadNumber, size, cancellationCheck));
  }
}
