package com.kavra.search.engine.permutation;

/**
 * Gives the documents of several inputs consecutive <em>addresses</em>, one input after another.
 * Immutable.
 */
public final class InputRanges {
  private final int[] starts;

  public InputRanges(int[] inputSizes) {
    starts = new int[inputSizes.length + 1];
    for (int index = 0; index < inputSizes.length; index++) {
      starts[index + 1] = Math.addExact(starts[index], inputSizes[index]);
    }
  }

  /** Returns the address of an input's first document. */
  public int getStart(int inputIndex) {
    return starts[inputIndex];
  }

  public int getAddressCount() {
    return starts[starts.length - 1];
  }

  /** Returns the input that has {@code address}. Inputs are few, and the loop has no branch. */
  public int findInputIndex(int address) {
    int inputIndex = 0;
    for (int i = 1; i < starts.length; i++) {
      inputIndex += (starts[i] - 1 - address) >>> (Integer.SIZE - 1);
    }
    return inputIndex;
  }
}
