package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts the responses of a server by status code, and its connections. Thread-safe. */
public final class ResponseCounts {
  private static final int STATUS_LIMIT = 600;

  private final LongAdder[] countsByStatus =
      Stream.generate(LongAdder::new).limit(STATUS_LIMIT).toArray(LongAdder[]::new);

  private final LongAdder shedSearchCount = new LongAdder();

  private final LongAdder openConnectionCount = new LongAdder();

  private final CallerCounts callerCounts = new CallerCounts();
  private final IntConsumer searchStatusListener;

  public ResponseCounts() {
    this(_ -> {});
  }

  public ResponseCounts(IntConsumer searchStatusListener) {
    this.searchStatusListener = searchStatusListener;
  }

  public void addOpenConnections(int delta) {
    openConnectionCount.add(delta);
  }

  public long getOpenConnectionCount() {
    return openConnectionCount.sum();
  }

  public CallerCounts getCallerCounts() {
    return callerCounts;
  }

  public void recordShedSearch() {
    shedSearchCount.increment();
  }

  /** Returns the number of searches that got 429 before they reached the search coordinator. */
  public long getShedSearchCount() {
    return shedSearchCount.sum();
  }

  public void recordResponse(int status, boolean isSearch) {
    if (isSearch) {
      searchStatusListener.accept(status);
    }
    countsByStatus[status].increment();
  }

  /**
   * Returns the count of every status that the server can send. Zeros are included, because a rate
   * over a series that has only just appeared would miss the first errors.
   */
  public SortedMap<Integer, Long> getCounts() {
    SortedMap<Integer, Long> counts = new TreeMap<>();
    IntStream.concat(
            IntStream.of(200, 201),
            Arrays.stream(ErrorType.values()).mapToInt(ErrorType::getHttpStatus))
        .forEach(status -> counts.put(status, countsByStatus[status].sum()));
    return counts;
  }
}
