package com.kavra.search.engine.batch;

import java.util.Arrays;

/**
 * Adds up, for 64 documents at once, the weights of the conditions that they miss. It has one
 * bitmap for each binary digit, and starts at a number from which too great a loss overflows. Not
 * thread-safe.
 */
public final class MissedWeightCounter implements AutoCloseable {
  private final Scratch scratch;
  private final long[][] digits;
  private final long[] carries;
  private final int maxLoss;
  private final int wordCount;
  private boolean hasLosses;

  /**
   * Borrows arrays from {@code scratch} until {@link #close}, for the documents of {@code
   * wordCount} words.
   */
  public MissedWeightCounter(int maxLoss, int wordCount, Scratch scratch) {
    this.scratch = scratch;
    this.maxLoss = maxLoss;
    this.wordCount = wordCount;
    this.digits = new long[Integer.SIZE - Integer.numberOfLeadingZeros(maxLoss)][];
    for (int digit = 0; digit < digits.length; digit++) {
      digits[digit] = scratch.borrowLongs();
    }
    this.carries = scratch.borrowLongs();
  }

  /**
   * Adds {@code weight} to the loss of the documents outside {@code matches}, and clears in {@code
   * survivors} those whose loss then exceeds {@code maxLoss}.
   */
  public void addLosses(long[] matches, int weight, long[] survivors) {
    if (weight > maxLoss) {
      for (int i = 0; i < wordCount; i++) {
        survivors[i] &= matches[i];
      }
    } else if (weight > 0) {
      addSmallLosses(matches, weight, survivors);
    }
  }

  private void addSmallLosses(long[] matches, int weight, long[] survivors) {
    for (int digit = 0; digit < digits.length && !hasLosses; digit++) {
      Arrays.fill(digits[digit], 0, wordCount, spreadBit(~maxLoss, digit));
    }
    hasLosses = true;
    int firstDigit = Integer.numberOfTrailingZeros(weight);
    for (int digit = firstDigit; digit < digits.length; digit++) {
      addDigit(digits[digit], matches, spreadBit(weight, digit), digit == firstDigit ? 0 : -1L);
    }
    for (int i = 0; i < wordCount; i++) {
      survivors[i] &= ~carries[i];
    }
  }

  @Override
  public void close() {
    scratch.release(carries);
    for (int digit = digits.length - 1; digit >= 0; digit--) {
      scratch.release(digits[digit]);
    }
  }

  private void addDigit(long[] digit, long[] matches, long weightBit, long carryMask) {
    for (int i = 0; i < wordCount; i++) {
      long addend = ~matches[i] & weightBit;
      long halfSum = digit[i] ^ addend;
      long carry = carries[i] & carryMask;
      carries[i] = (digit[i] & addend) | (halfSum & carry);
      digit[i] = halfSum ^ carry;
    }
  }

  private static long spreadBit(int value, int bitIndex) {
    return -(long) (value >>> bitIndex & 1);
  }
}
