package com.kavra.search.engine.postings.cooccurrence;

/**
 * What the new co-occurrence files of one segment may take.
 *
 * @param diskBytes the limit of their total size
 * @param heapBytes the limit of the {@link ForwardIndex} of one field
 * @param mainFieldOrdinal the text field that most searches are expected to use, or -1
 */
public record CooccurrenceBudget(
    CooccurrenceFormat format, long diskBytes, long heapBytes, int mainFieldOrdinal) {}
