package com.kavra.search.simulation.workload;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteOutcome;
import java.util.List;
import java.util.Map;

/** Sees what the clients of a {@link Workload} send and receive, as it happens. */
public interface ClientObserver {
  /**
   * One write.
   *
   * @param value unique among all writes; a delete does not store it
   */
  record Write(String id, long value, boolean isDelete) {}

  /** A live document as a client saw it. */
  record SeenDocument(String id, long value, long version, long sequenceNumber) {}

  /**
   * A read that succeeded.
   *
   * @param startNanos the virtual time when it was sent
   * @param ids the ids that it covers
   * @param documents those of them that it found
   * @param maxValue a document with a higher value is past the end of the page
   */
  record Read(
      long startNanos, List<String> ids, Map<String, SeenDocument> documents, long maxValue) {}

  default void onWriteSent(Write write) {}

  /** Never called for a write whose coordinator crashed first. */
  default void onWriteAnswered(Write write, WriteOutcome outcome) {}

  /** Called after {@link #onWriteAnswered} for each item, with the items in request order. */
  default void onBulkAnswered(List<Write> writes, List<WriteOutcome> outcomes) {}

  /** A GET or a search. */
  default void onRead(Read read) {}

  /** A search for the {@code pageSize} documents with the lowest values. */
  default void onSearch(int pageSize, SearchResponse response) {}

  /** A count of every document. */
  default void onCount(long startNanos, long count) {}

  default void onReadFailed(KavraException error) {}
}
