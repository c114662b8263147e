package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringTable;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringSorter;

/**
 * Keeps the terms of a growing table in byte order, sorting only those added since the last call.
 */
final class SortedTermIds {
  private final ByteStringTable terms;
  private int[] sortedIds = new int[0];

  SortedTermIds(ByteStringTable terms) {
    this.terms = terms;
  }

  /** Returns the ids of at least all terms added before this call. Do not modify the array. */
  synchronized int[] getSortedIds() {
    int termCount = terms.getCount();
    if (termCount > sortedIds.length) {
      sortedIds = merge(sortedIds, sortRange(sortedIds.length, termCount));
    }
    return sortedIds;
  }

  /** Like {@link Arrays#binarySearch}, among the terms of {@code ids} from {@code fromIndex}. */
  int search(int[] ids, int fromIndex, BytesRef target) {
    BytesRef term = new BytesRef();
    int low = fromIndex;
    int high = ids.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int comparison = terms.get(ids[middle], term).compareTo(target);
      if (comparison == 0) {
        return middle;
      }
      if (comparison < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  private int[] sortRange(int firstId, int idLimit) {
    int[] ids = new int[idLimit - firstId];
    Arrays.setAll(ids, i -> firstId + i);
    new StringSorter(BytesRefComparator.NATURAL) {
      @Override
      protected void get(BytesRefBuilder builder, BytesRef result, int index) {
        terms.get(ids[index], result);
      }

      @Override
      protected void swap(int first, int second) {
        int id = ids[first];
        ids[first] = ids[second];
        ids[second] = id;
      }
    }.sort(0, ids.length);
    return ids;
  }

  private int[] merge(int[] oldIds, int[] newIds) {
    int[] merged = new int[oldIds.length + newIds.length];
    BytesRef term = new BytesRef();
    int copiedCount = 0;
    for (int i = 0; i < newIds.length; i++) {
      int insertionIndex = -search(oldIds, copiedCount, terms.get(newIds[i], term)) - 1;
      System.arraycopy(oldIds, copiedCount, merged, copiedCount + i, insertionIndex - copiedCount);
      merged[insertionIndex + i] = newIds[i];
      copiedCount = insertionIndex;
    }
    System.arraycopy(
        oldIds, copiedCount, merged, copiedCount + newIds.length, oldIds.length - copiedCount);
    return merged;
  }
}
