package com.kavra.search.acceptance.faults.workload;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Chooses keys unevenly: a few are contended, and new ones keep arriving so that every generation
 * receives some. Thread-safe.
 */
final class KeySpace {
  static final int INITIAL_KEY_COUNT = 1000;

  private static final int HOT_KEY_COUNT = 32;
  private static final int NEW_KEY_WINDOW = 8;
  private static final int CHOICES_PER_NEW_KEY = 100;

  private final AtomicInteger keyCount = new AtomicInteger(INITIAL_KEY_COUNT);

  /** Most keys are never deleted, so any read that omits one of them is wrong. */
  static boolean isDeletable(int key) {
    return key % 4 == 0;
  }

  /** Some keys keep their first text, so that they pass through flushes and merges. */
  static boolean hasFixedText(int key) {
    return key % 4 == 1 && key >= HOT_KEY_COUNT && key < INITIAL_KEY_COUNT;
  }

  int getKeyCount() {
    return keyCount.get();
  }

  int chooseKey(RandomGenerator random) {
    int count =
        random.nextInt(CHOICES_PER_NEW_KEY) == 0 ? keyCount.incrementAndGet() : keyCount.get();
    return switch (random.nextInt(3)) {
      case 0 -> random.nextInt(HOT_KEY_COUNT);
      case 1 -> count - 1 - random.nextInt(NEW_KEY_WINDOW);
      default -> random.nextInt(count);
    };
  }
}
