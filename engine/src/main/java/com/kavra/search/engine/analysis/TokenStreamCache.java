package com.kavra.search.engine.analysis;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one analyzer's token stream for each thread. The buffers of a stream never shrink, so the
 * caches of all analyzers share one limit, at which they are all emptied. Thread-safe.
 */
final class TokenStreamCache extends Analyzer.ReuseStrategy {
  private static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** A larger stream is dropped after its text, so that it does not displace the others. */
  private static final long MAX_STREAM_BYTES = LIMIT_BYTES / 8;

  /** A tokenizer's read buffer, and the filters and attributes. */
  private static final int NEW_STREAM_BYTES = 16 << 10;

  /** A token as chars and as UTF-8, in its attribute and in a filter's own buffer. */
  private static final int BYTES_PER_TEXT_CHAR = 16;

  /** Weak, so that the streams of an obsolete analyzer are freed with it. */
  private static final Set<TokenStreamCache> INSTANCES =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** What the streams have grown by since the caches were last emptied. */
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private record CachedStream(Analyzer.TokenStreamComponents components, long memoryBytes) {}

  private final Map<Long, CachedStream> streamsByThreadId = new ConcurrentHashMap<>();

  TokenStreamCache() {
    INSTANCES.add(this);
  }

  /** Returns an analyzer with the tokens of {@code analyzer}, whose streams this cache holds. */
  Analyzer wrapAnalyzer(Analyzer analyzer) {
    return new AnalyzerWrapper(this) {
      @Override
      protected Analyzer getWrappedAnalyzer(String fieldName) {
        return analyzer;
      }
    };
  }

  @Override
  public Analyzer.@Nullable TokenStreamComponents getReusableComponents(
      Analyzer analyzer, String fieldName) {
    CachedStream stream = streamsByThreadId.get(Thread.currentThread().threadId());
    return stream == null ? null : stream.components;
  }

  @Override
  public void setReusableComponents(
      Analyzer analyzer, String fieldName, Analyzer.TokenStreamComponents components) {
    streamsByThreadId.put(Thread.currentThread().threadId(), new CachedStream(components, 0));
  }

  /** Must follow each use of this thread's stream for {@code text}, also a failed one. */
  void recordText(String text) {
    long threadId = Thread.currentThread().threadId();
    CachedStream stream = streamsByThreadId.get(threadId);
    long memoryBytes =
        NEW_STREAM_BYTES
            + (long) BYTES_PER_TEXT_CHAR * text.length()
            + ExpansionMeter.getCurrent().takeHeldBytes();
    if (stream == null || memoryBytes <= stream.memoryBytes) {
      return;
    }
    if (memoryBytes > MAX_STREAM_BYTES) {
      streamsByThreadId.remove(threadId);
      return;
    }
    streamsByThreadId.put(threadId, new CachedStream(stream.components, memoryBytes));
    if (TOTAL_BYTES.addAndGet(memoryBytes - stream.memoryBytes) > LIMIT_BYTES) {
      TOTAL_BYTES.set(0);
      INSTANCES.forEach(cache -> cache.streamsByThreadId.clear());
    }
  }
}
