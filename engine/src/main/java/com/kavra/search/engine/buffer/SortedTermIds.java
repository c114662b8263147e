package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringTable;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.Sorter;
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
      int[] newIds = sortRange(sortedIds.length, termCount);
      sortedIds = sortedIds.length == 0 ? newIds : merge(sortedIds, newIds);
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

  /** Sorts by a packed prefix, which needs no access to the terms, then orders equal prefixes. */
  private int[] sortRange(int firstId, int idLimit) {
    long idMask = -1L >>> Long.numberOfLeadingZeros(idLimit);
    long[] keys = new long[idLimit - firstId];
    for (int id = firstId; id < idLimit; id++) {
      keys[id - firstId] = ((terms.getSortPrefix(id) ^ Long.MIN_VALUE) & ~idMask) | id;
    }
    Arrays.sort(keys);
    int[] ids = new int[keys.length];
    Arrays.setAll(ids, i -> (int) (keys[i] & idMask));
    Sorter sorter = createSorter(ids);
    for (int start = 0, end; start < keys.length; start = end) {
      end = start + 1;
      while (end < keys.length && ((keys[start] ^ keys[end]) & ~idMask) == 0) {
        end++;
      }
      if (end - start > 1) {
        sorter.sort(start, end);
      }
    }
    return ids;
  }

  private Sorter createSorter(int[] ids) {
    return new StringSorter(BytesRefComparator.NATURAL) {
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
    };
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
