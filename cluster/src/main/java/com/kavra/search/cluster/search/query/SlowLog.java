package com.kavra.search.cluster.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.SearchOrigin;
import com.kavra.search.cluster.search.TraceRenderer;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.search.ParsedSearch;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Logs the searches that take longer than the threshold of an index that they name. Under overload
 * every search is slow, so the number of lines is limited. Thread-safe.
 */
final class SlowLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowLog.class);
  private static final int MAX_LINES_PER_SECOND = 10;
  private static final int MAX_SOURCE_BYTES = 1000;

  private final ClusterMapSource mapSource;
  private volatile long lowestThresholdNanos;

  @GuardedBy("this")
  private long currentSecond;

  @GuardedBy("this")
  private int lineCount;

  @GuardedBy("this")
  private long skippedCount;

  SlowLog(ClusterMapSource mapSource) {
    this.mapSource = mapSource;
    lowestThresholdNanos = findLowestThresholdNanos(mapSource.getMap().getIndices());
    mapSource.addListener(map -> lowestThresholdNanos = findLowestThresholdNanos(map.getIndices()));
  }

  void recordSearch(
      String indexExpression,
      ParsedSearch search,
      SearchOrigin origin,
      CoordinatedSearch coordinated,
      long startNanos,
      long endNanos,
      @Nullable Throwable failure) {
    long tookNanos = endNanos - startNanos;
    if (tookNanos < lowestThresholdNanos
        || tookNanos < findThresholdNanos(indexExpression, coordinated, failure != null)) {
      return;
    }
    OptionalLong skipped = tryAcquireLine(TimeUnit.NANOSECONDS.toSeconds(endNanos));
    if (skipped.isEmpty()) {
      return;
    }
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("index", indexExpression)
            .put("took_millis", TimeUnit.NANOSECONDS.toMillis(tookNanos))
            .put(
                "class",
                coordinated.classifyOutcome(tookNanos, failure).name().toLowerCase(Locale.ROOT))
            .put("key", origin.keyName())
            .put("opaque_id", origin.opaqueId())
            .put("traceparent", origin.traceParent())
            .removeNulls();
    if (failure != null) {
      line.put(
          "error",
          failure instanceof CancellationException
              ? "the client disconnected"
              : KavraException.from(failure).toCompactForm().getMessage());
    }
    line.setAll(TraceRenderer.renderSummary(coordinated.getTrace(), mapSource.getMap()))
        .put("skipped_lines", skipped.getAsLong())
        .put(
            "source",
            new String(search.json(), 0, Math.min(search.json().length, MAX_SOURCE_BYTES), UTF_8));
    LOGGER.warn("{}", line);
  }

  /** Returns how many lines were skipped since the last, or nothing if this one must be too. */
  private synchronized OptionalLong tryAcquireLine(long second) {
    if (second != currentSecond) {
      currentSecond = second;
      lineCount = 0;
    }
    if (lineCount == MAX_LINES_PER_SECOND) {
      skippedCount++;
      return OptionalLong.empty();
    }
    lineCount++;
    OptionalLong skipped = OptionalLong.of(skippedCount);
    skippedCount = 0;
    return skipped;
  }

  private long findThresholdNanos(
      String indexExpression, CoordinatedSearch coordinated, boolean hasFailed) {
    IndexNameResolver names = mapSource.getMap().getNameResolver();
    List<IndexMetadata> searchedIndices = coordinated.getResolvedIndices();
    // A search can fail before it has resolved its target.
    boolean isUnresolved = hasFailed && searchedIndices.isEmpty();
    try {
      return findLowestThresholdNanos(
          isUnresolved && !names.isSlowToResolve(indexExpression)
              ? names.resolveExpression(indexExpression)
              : searchedIndices);
    } catch (KavraException _) {
      return Long.MAX_VALUE; // The index does not exist, which the client is told.
    }
  }

  private static long findLowestThresholdNanos(Collection<IndexMetadata> indices) {
    return indices.stream()
        .flatMap(index -> index.settings().findSlowLogThreshold().stream())
        .mapToLong(TimeUnit.NANOSECONDS::convert)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
