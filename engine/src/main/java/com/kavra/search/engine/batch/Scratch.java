package com.kavra.search.engine.batch;

import java.util.Arrays;
import java.util.function.Supplier;

/**
 * A thread's temporary arrays, so that a search allocates none for its batches. Arrays are borrowed
 * and released in stack order, and none is held from one time slice to the next.
 */
public final class Scratch {
  /** The length of every array, and so the most documents in a batch. */
  public static final int BATCH_SIZE = 1024;

  private static final ThreadLocal<Scratch> INSTANCES = ThreadLocal.withInitial(Scratch::new);

  private int[][] intArrays = {};
  private long[][] longArrays = {};
  private float[][] floatArrays = {};
  private int borrowedIntCount;
  private int borrowedLongCount;
  private int borrowedFloatCount;

  private Scratch() {}

  /** Returns the current thread's instance, with whatever a failed search borrowed released. */
  public static Scratch acquireForThread() {
    Scratch scratch = INSTANCES.get();
    scratch.borrowedIntCount = 0;
    scratch.borrowedLongCount = 0;
    scratch.borrowedFloatCount = 0;
    return scratch;
  }

  /** Returns the current thread's instance, for code below a caller that has acquired it. */
  public static Scratch getForThread() {
    return INSTANCES.get();
  }

  /** Returns an array with arbitrary content. */
  public int[] borrowInts() {
    if (borrowedIntCount == intArrays.length) {
      intArrays = appendArrays(intArrays, () -> new int[BATCH_SIZE]);
    }
    return intArrays[borrowedIntCount++];
  }

  /** Returns an array with arbitrary content. */
  public long[] borrowLongs() {
    if (borrowedLongCount == longArrays.length) {
      longArrays = appendArrays(longArrays, () -> new long[BATCH_SIZE]);
    }
    return longArrays[borrowedLongCount++];
  }

  /** Returns an array with arbitrary content. */
  public float[] borrowFloats() {
    if (borrowedFloatCount == floatArrays.length) {
      floatArrays = appendArrays(floatArrays, () -> new float[BATCH_SIZE]);
    }
    return floatArrays[borrowedFloatCount++];
  }

  /** Releases the int array that was borrowed last. */
  public void release(int[] array) {
    borrowedIntCount--;
    assert intArrays[borrowedIntCount] == array;
  }

  /** Releases the long array that was borrowed last. */
  public void release(long[] array) {
    borrowedLongCount--;
    assert longArrays[borrowedLongCount] == array;
  }

  /** Releases the float array that was borrowed last. */
  public void release(float[] array) {
    borrowedFloatCount--;
    assert floatArrays[borrowedFloatCount] == array;
  }

  /** Adds several arrays at once, since compiled code that first grows a pool is discarded. */
  private static <T> T[] appendArrays(T[] arrays, Supplier<T> factory) {
    T[] grown = Arrays.copyOf(arrays, arrays.length + 16);
    for (int i = arrays.length; i < grown.length; i++) {
      grown[i] = factory.get();
    }
    return grown;
  }
}
