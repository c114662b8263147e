package com.kavra.search.engine.search.cache;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A cached value that searches can do without, and build together: each one that would have used it
 * does a few steps, and none waits for another. Thread-safe.
 *
 * <p>The builder may read the leaf's files, because only a search of that leaf finds this value. It
 * must not keep a snapshot.
 */
public final class GradualValue<V> implements LeafValue {
  private static final int STEPS_PER_SEARCH = 6;

  private final long memoryBytes;

  /** Null while a thread uses it, and for good once it has finished or thrown. */
  private final AtomicReference<@Nullable StepwiseBuilder<V>> idleBuilder;

  private volatile @Nullable V value;

  /** Creates an unbuilt value, for which the cache charges {@code memoryBytes} from the start. */
  public GradualValue(StepwiseBuilder<V> builder, long memoryBytes) {
    this.idleBuilder = new AtomicReference<>(builder);
    this.memoryBytes = memoryBytes;
  }

  /** Continues the build if it is unfinished, and returns the value if it is then complete. */
  public @Nullable V findValue() {
    V result = value;
    StepwiseBuilder<V> builder = result == null ? idleBuilder.getAndSet(null) : null;
    if (builder != null) {
      for (int step = 0; step < STEPS_PER_SEARCH && result == null; step++) {
        result = builder.advance(Scratch.getForThread());
      }
      value = result;
      idleBuilder.set(result == null ? builder : null);
    }
    return result;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }
}
