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
  private static final int STEPS_PER_SEARCH = Integer.getInteger("x.steps", 16);

  private final long memoryBytes;

  /** Null while a thread uses it, and for good once it has finished or thrown. */
  private final AtomicReference<@Nullable StepwiseBuilder<V>> idleBuilder;

  private final @Nullable V value;

  private GradualValue(@Nullable StepwiseBuilder<V> builder, @Nullable V value, long memoryBytes) {
    this.idleBuilder = new AtomicReference<>(builder);
    this.value = value;
    this.memoryBytes = memoryBytes;
  }

  /** Caches and returns an unbuilt value, whose {@code builder} needs about {@code memoryBytes}. */
  public static <V> GradualValue<V> start(
      LeafContext context, GradualKey<V> key, StepwiseBuilder<V> builder, long memoryBytes) {
    GradualValue<V> unbuilt = new GradualValue<>(builder, null, memoryBytes);
    context.putOptionalValue(key, unbuilt);
    return unbuilt;
  }

  /** Continues the build if it is unfinished, and returns the value if it is then complete. */
  public @Nullable V findValue(LeafContext context, GradualKey<V> key) {
    StepwiseBuilder<V> builder = value == null ? idleBuilder.getAndSet(null) : null;
    if (builder == null) {
      return value;
    }
    for (int step = 0; step < STEPS_PER_SEARCH; step++) {
      V result = builder.advance(Scratch.getForThread());
      if (result != null) {
        context.putOptionalValue(key, new GradualValue<>(null, result, key.measureValue(result)));
        return result;
      }
    }
    idleBuilder.set(builder);
    return null;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }
}
