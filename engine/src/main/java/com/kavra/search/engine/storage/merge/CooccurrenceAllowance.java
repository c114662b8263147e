package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.clustering.MainTextField;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceBudget;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFormat;
import com.kavra.search.engine.storage.state.MergeBudget.Cost;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;

/**
 * What the new co-occurrence files of one task may take.
 *
 * @param heapBytes the heap beside that of the task's steps
 */
record CooccurrenceAllowance(CooccurrenceFormat format, long diskBytes, long heapBytes) {
  /** Returns what writing the files for {@code documentCount} documents reserves. */
  Cost getCost(long documentCount) {
    return new Cost(
        diskBytes, heapBytes + documentCount * SegmentTask.STEP_HEAP_BYTES_PER_DOCUMENT);
  }

  /** Returns the budget for a segment of the documents of {@code inputs}. Reads their lengths. */
  CooccurrenceBudget createBudget(List<OpenLeaf> inputs, Mapping mapping) {
    return new CooccurrenceBudget(
        format,
        diskBytes,
        heapBytes,
        MainTextField.chooseOrdinal(inputs.stream().map(OpenLeaf::getContent).toList(), mapping));
  }
}
