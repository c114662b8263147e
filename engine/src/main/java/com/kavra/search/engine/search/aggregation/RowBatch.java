package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.scheduler.CurrentTask;

/**
 * Collects rows of (document, bucket, value) in borrowed arrays, and passes them on whenever the
 * arrays are full. Used within one call, on one thread.
 */
final class RowBatch {
  private final Scratch scratch;
  private final FieldValues.Consumer consumer;
  private final int[] documents;
  private final int[] buckets;
  private final long[] values;
  private int count;

  RowBatch(Scratch scratch, FieldValues.Consumer consumer) {
    this.scratch = scratch;
    this.consumer = consumer;
    this.documents = scratch.borrowInts();
    this.buckets = scratch.borrowInts();
    this.values = scratch.borrowLongs();
  }

  void addRow(int document, int bucket, long value) {
    documents[count] = document;
    buckets[count] = bucket;
    values[count] = value;
    if (++count == Scratch.BATCH_SIZE) {
      flush();
    }
  }

  /** Passes on the remaining rows, and releases the arrays. */
  void finish() {
    if (count > 0) {
      flush();
    }
    scratch.release(values);
    scratch.release(buckets);
    scratch.release(documents);
  }

  private void flush() {
    CurrentTask.pollPreemption();
    consumer.accept(documents, buckets, values, count);
    count = 0;
  }
}
