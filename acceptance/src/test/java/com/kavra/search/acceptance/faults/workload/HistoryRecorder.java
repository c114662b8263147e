package com.kavra.search.acceptance.faults.workload;

import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.History;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Collects the operations of all clients, and is their clock. Thread-safe. */
final class HistoryRecorder {
  private final long originNanos = System.nanoTime();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Queue<String> invalidResponses = new ConcurrentLinkedQueue<>();

  long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  void recordWrite(Write write) {
    writes.add(write);
  }

  void recordRead(Read read) {
    reads.add(read);
  }

  void recordInvalidResponse(Object request, Exchange exchange, Object response) {
    invalidResponses.add("%s, %s: %s".formatted(request, exchange, response));
  }

  History toHistory() {
    return new History(List.copyOf(writes), List.copyOf(reads), List.copyOf(invalidResponses));
  }
}
