package com.kavra.search.cluster.job;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The writes for the first {@code documentCount} documents of a batch. A script can make them
 * arbitrarily large and slow, so a slice is bounded by bytes and by time.
 *
 * @param errorsById the documents on which the script has failed
 */
record WriteSlice(
    int documentCount, List<JobWriter.Write> writes, Map<String, KavraException> errorsById) {
  /** How long one job keeps the others from the executor, apart from its last document. */
  private static final long MAX_DURATION_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Takes at least one of {@code documents}. Throws a 429 if the node lacks the memory now.
   *
   * @param account is charged for the sources that a script has created
   * @param executor the caller's
   */
  static WriteSlice create(
      List<FetchedDocument> documents,
      WriteFactory factory,
      MemoryAccount account,
      SerialExecutor executor) {
    long startNanos = executor.getMonotonicNanos();
    List<JobWriter.Write> writes = new ArrayList<>();
    Map<String, KavraException> errorsById = new LinkedHashMap<>();
    long byteCount = 0;
    int documentCount = 0;
    do {
      FetchedDocument document = documents.get(documentCount++);
      try {
        JobWriter.Write write = GuardedStep.callStep(() -> factory.createWrite(document, account));
        if (write != null) {
          writes.add(write);
          byteCount += write.getSizeBytes();
        }
      } catch (KavraException e) {
        if (e.getType() == ErrorType.BUSY) {
          throw e;
        }
        errorsById.put(document.id(), e);
      }
    } while (documentCount < documents.size()
        && byteCount < JobWriter.MAX_IN_FLIGHT_BYTES
        && executor.getMonotonicNanos() - startNanos < MAX_DURATION_NANOS);
    return new WriteSlice(documentCount, writes, errorsById);
  }

  /** Returns how many documents the script has skipped. */
  int getNoopCount() {
    return documentCount - writes.size() - errorsById.size();
  }
}
