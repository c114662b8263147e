package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.file.PackedInts;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The terms of one text field, and how many of them are worth their bytes under a budget.
 *
 * <p>Without an index a search probes the documents of its lead, and a term is searched about as
 * often as it occurs. So the gain of an index grows with the square of its size, while its bytes
 * grow with its size: frequent terms come first. Not thread-safe.
 */
final class FieldPlan {
  /** How much more often searches use the main field than another. */
  private static final int MAIN_FIELD_WEIGHT = 4;

  // The estimate of an index's bytes for each of its documents. See journal/cooccurrence-budget.md.
  private static final double BYTES_PER_DOCUMENT_BIT = 0.137;
  private static final double PAIR_BYTES = 1.5;
  private static final double EXTENSION_BYTES = 3.5;

  /** The forward index has terms for this multiple of the budget, in case they take fewer bytes. */
  private static final double ESTIMATE_MARGIN = 1.4;

  final int ordinal;
  final StoredField field;

  /** Every term that could get an index, by number. */
  final List<FrequentTerm> terms;

  /** The number of terms that earlier parts have. */
  final int firstNumber;

  private final int weight;

  /** By number, the estimated bytes of the indexes from {@link #firstNumber} to before it. */
  private final long[] cumulativeBytes;

  /** The end of the terms that {@link #divideBudget} has given to this field. */
  private int endNumber;

  FieldPlan(
      int ordinal,
      StoredField field,
      List<FrequentTerm> terms,
      int firstNumber,
      CooccurrenceBudget budget) {
    this.ordinal = ordinal;
    this.field = field;
    this.terms = terms;
    this.firstNumber = firstNumber;
    this.endNumber = firstNumber;
    this.weight = ordinal == budget.mainFieldOrdinal() ? MAIN_FIELD_WEIGHT : 1;
    this.cumulativeBytes = new long[terms.size() + 1];
    double earlierTermsPerDocument = 0;
    for (int number = 0; number < terms.size(); number++) {
      int size = terms.get(number).documentCount();
      double bytesPerDocument =
          BYTES_PER_DOCUMENT_BIT * PackedInts.computeBitWidth(field.getMaxDocument())
              + PAIR_BYTES * earlierTermsPerDocument
              + (budget.format().isExtended(size) ? EXTENSION_BYTES : 0);
      boolean isWritten =
          number >= firstNumber && budget.format().isLead(size, field.getMaxDocument());
      cumulativeBytes[number + 1] =
          cumulativeBytes[number] + (isWritten ? (long) (size * bytesPerDocument) : 0);
      earlierTermsPerDocument += (double) size / field.getMaxDocument();
    }
  }

  /** Gives {@code plans} the terms with the highest priorities that {@code diskBytes} hold. */
  static void divideBudget(List<FieldPlan> plans, long diskBytes) {
    PriorityQueue<FieldPlan> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(plan -> -plan.computePriority(plan.endNumber)));
    plans.stream().filter(plan -> plan.endNumber < plan.terms.size()).forEach(queue::add);
    for (long remainingBytes = diskBytes; remainingBytes > 0 && !queue.isEmpty(); ) {
      FieldPlan plan = queue.remove();
      plan.endNumber++;
      remainingBytes -= plan.getPlannedBytes() - plan.cumulativeBytes[plan.endNumber - 1];
      if (plan.endNumber < plan.terms.size()) {
        queue.add(plan);
      }
    }
  }

  /** Returns a measure of the gain for each byte of the index of the term with {@code number}. */
  long computePriority(int number) {
    return (long) weight * terms.get(number).documentCount();
  }

  /**
   * Returns the estimated bytes of the terms that {@link #divideBudget} has given to this field.
   */
  long getPlannedBytes() {
    return cumulativeBytes[endNumber];
  }

  /** Returns the terms from number 0 whose new indexes could fit {@code diskBytes}. */
  List<FrequentTerm> listTerms(long diskBytes) {
    int count = firstNumber;
    while (count < terms.size()
        && (double) cumulativeBytes[count] < ESTIMATE_MARGIN * (double) diskBytes) {
      count++;
    }
    return terms.subList(0, count);
  }
}
