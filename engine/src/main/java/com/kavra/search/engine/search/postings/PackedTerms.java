package com.kavra.search.engine.search.postings;

import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * An immutable list of terms in one array. A young collection copies every object of a running
 * search, so an object for each of tens of thousands of terms would pause the node.
 */
final class PackedTerms extends AbstractList<BytesRef> implements RandomAccess {
  private final byte[] bytes;

  /** The start of each term in {@link #bytes}, and then the end of the last. */
  private final int[] offsets;

  private PackedTerms(BytesRefBuilder bytes, IntArrayList offsets) {
    this.bytes = Arrays.copyOf(bytes.bytes(), bytes.length());
    this.offsets = offsets.toIntArray();
  }

  /** Returns the distinct {@code terms} in the order of their UTF-8 bytes. */
  static PackedTerms sortDistinct(Collection<String> terms) {
    PackedTerms unsorted = encodeTerms(terms);
    int[] order = IntStream.range(0, unsorted.size()).toArray();
    IntArrays.quickSort(order, unsorted::compareTerms);
    BytesRefBuilder bytes = new BytesRefBuilder();
    IntArrayList offsets = IntArrayList.of(0);
    for (int rank = 0; rank < order.length; rank++) {
      if (rank == 0 || unsorted.compareTerms(order[rank - 1], order[rank]) != 0) {
        bytes.append(unsorted.get(order[rank]));
        offsets.add(bytes.length());
      }
    }
    return new PackedTerms(bytes, offsets);
  }

  @Override
  public BytesRef get(int index) {
    return new BytesRef(bytes, offsets[index], offsets[index + 1] - offsets[index]);
  }

  @Override
  public int size() {
    return offsets.length - 1;
  }

  private static PackedTerms encodeTerms(Collection<String> terms) {
    BytesRefBuilder bytes = new BytesRefBuilder();
    IntArrayList offsets = IntArrayList.of(0);
    for (String term : terms) {
      CurrentTask.pollPreemption();
      bytes.append(new BytesRef(term));
      offsets.add(bytes.length());
    }
    return new PackedTerms(bytes, offsets);
  }

  private int compareTerms(int first, int second) {
    CurrentTask.pollPreemption();
    return Arrays.compareUnsigned(
        bytes, offsets[first], offsets[first + 1], bytes, offsets[second], offsets[second + 1]);
  }
}
