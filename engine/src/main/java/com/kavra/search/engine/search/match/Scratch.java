package com.kavra.search.engine.search.match;

import java.util.ArrayList;
import java.util.List;

/**
 * A thread's temporary arrays, so that a search allocates none for its batches. Arrays are borrowed
 * and released in stack order, and none is held from one time slice to the next.
 */
public final class Scratch {
  /** The length of every array, and so the most documents in a batch. */
  public static final int BATCH_SIZE = 1024;

  private static final ThreadLocal<Scratch> INSTANCES = ThreadLocal.withInitial(Scratch::new);

  private final List<int[]> intArrays = new ArrayList<>();
  private final List<long[]> longArrays = new ArrayList<>();
  private final List<float[]> floatArrays = new ArrayList<>();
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

  /** Returns an array with arbitrary content. */
  public int[] borrowInts() {
    if (borrowedIntCount == intArrays.size()) {
      intArrays.add(new int[BATCH_SIZE]);
    }
    return intArrays.get(borrowedIntCount++);
  }

  /** Returns an array with arbitrary content. */
  public long[] borrowLongs() {
    if (borrowedLongCount == longArrays.size()) {
      longArrays.add(new long[BATCH_SIZE]);
    }
    return longArrays.get(borrowedLongCount++);
  }

  /** Returns an array with arbitrary content. */
  public float[] borrowFloats() {
    if (borrowedFloatCount == floatArrays.size()) {
      floatArrays.add(new float[BATCH_SIZE]);
    }
    return floatArrays.get(borrowedFloatCount++);
  }

  /** Releases the int array that was borrowed last. */
  public void release(int[] array) {
    borrowedIntCount--;
    assert intArrays.get(borrowedIntCount) == array;
  }

  /** Releases the long array that was borrowed last. */
  public void release(long[] array) {
    borrowedLongCount--;
    assert longArrays.get(borrowedLongCount) == array;
  }

  /** Releases the float array that was borrowed last. */
  public void release(float[] array) {
    borrowedFloatCount--;
    assert floatArrays.get(borrowedFloatCount) == array;
  }
}
