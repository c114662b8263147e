package com.kavra.search.server.http;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the search requests that this node's clients send, by API key and by the index expression
 * of the path. Only a successful request adds an expression, and their number is limited, so that
 * no client can create series at will. Thread-safe.
 */
public final class CallerCounts {
  static final int MAX_INDEX_SERIES_COUNT = 256;
  static final String OTHER = "_other";
  private static final int MAX_SERIES_COUNT = 2 * MAX_INDEX_SERIES_COUNT;
  private static final int MAX_EXPRESSION_LENGTH = 255;

  private final Map<Key, Counts> countsByKey = new ConcurrentHashMap<>();

  /** The labels of one series. */
  public record Key(String keyName, String index) {}

  /**
   * Requests with status 200, with 429 and with any other, and the time from their heads to their
   * responses.
   */
  public record Counts(
      LongAdder answered, LongAdder rejected, LongAdder failed, LongAdder durationNanos) {}

  /**
   * Counts a response to a request of {@code keyName}, whose path has {@code indexExpression} or
   * none.
   */
  public void recordResponse(
      String keyName, @Nullable String indexExpression, int status, long durationNanos) {
    Key key = new Key(keyName, requireNonNullElse(indexExpression, "_all"));
    Counts counts = countsByKey.get(key);
    if (counts == null) {
      counts =
          selectSeries(
              key, /* mayAddIndex= */ status == 200 && key.index.length() <= MAX_EXPRESSION_LENGTH);
    }
    (status == 200 ? counts.answered : status == 429 ? counts.rejected : counts.failed).increment();
    counts.durationNanos.add(durationNanos);
  }

  public Map<Key, Counts> getCounts() {
    return Collections.unmodifiableMap(countsByKey);
  }

  /** Concurrent calls can exceed a limit by one series for each thread. */
  private Counts selectSeries(Key requested, boolean mayAddIndex) {
    Key key =
        mayAddIndex && countsByKey.size() < MAX_INDEX_SERIES_COUNT
            ? requested
            : new Key(requested.keyName, OTHER);
    return countsByKey.computeIfAbsent(
        countsByKey.size() < MAX_SERIES_COUNT || countsByKey.containsKey(key)
            ? key
            : new Key(OTHER, OTHER),
        _ -> new Counts(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder()));
  }
}
