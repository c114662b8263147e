package com.kavra.search.engine.batch;

import java.util.Arrays;

/**
 * Adds up, for 64 documents at once, the weights of the conditions that they miss. It has one
 * bitmap for each binary digit, and starts at a number from which too great a loss overflows. Not
 * thread-safe.
 */
public final class LossCounter implements AutoCloseable {
  private final Scratch scratch;
  private final long[][] digits;
  private final long[] carries;
  private final int startWord;
  private final int endWord;

  /**
   * Borrows arrays from {@code scratch} until {@link #close}, for the documents of the words from
   * {@code startWord} to {@code endWord - 1}.
   */
  public LossCounter(int maxLoss, int startWord, int endWord, Scratch scratch) {
    this.scratch = scratch;
    this.startWord = startWord;
    this.endWord = endWord;
    this.digits = new long[Integer.SIZE - Integer.numberOfLeadingZeros(maxLoss)][];
    for (int digit = 0; digit < digits.length; digit++) {
      digits[digit] = scratch.borrowLongs();
      Arrays.fill(digits[digit], startWord, endWord, spreadBit(~maxLoss, digit));
    }
    this.carries = scratch.borrowLongs();
  }

  /**
   * Adds {@code weight}, from 1 to {@code maxLoss}, to the loss of the documents outside {@code
   * matches}, and clears in {@code survivors} those whose loss then exceeds {@code maxLoss}.
   */
  public void addLosses(long[] matches, int weight, long[] survivors) {
    int firstDigit = Integer.numberOfTrailingZeros(weight);
    for (int digit = firstDigit; digit < digits.length; digit++) {
      addDigit(digits[digit], matches, spreadBit(weight, digit), digit == firstDigit ? 0 : -1L);
    }
    for (int i = startWord; i < endWord; i++) {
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
    for (int i = startWord; i < endWord; i++) {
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
