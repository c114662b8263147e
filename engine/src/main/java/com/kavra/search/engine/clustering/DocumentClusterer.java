package com.kavra.search.engine.clustering;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.permutation.InputRanges;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Orders the documents of one engine's merges by the rank that a {@link ClusterModel} gives their
 * main text field, then by tie key. The order affects only the speed of searches, so the model is
 * not stored, and replicas may differ. Thread-safe.
 */
public final class DocumentClusterer {
  /** A model is replaced after this many documents, since the catalogue changes over time. */
  private static final long MAX_ORDERED_COUNT = 32_000_000;

  /** A model that was trained on a merge of {@code documentCount} documents. */
  private record TrainedModel(ClusterModel model, int fieldOrdinal, int documentCount) {}

  @GuardedBy("this")
  private @Nullable TrainedModel current;

  @GuardedBy("this")
  private long orderedCount;

  /**
   * Returns the order for a merge of all documents of {@code leaves}.
   *
   * @param cancellationCheck called often; it throws to stop the work
   */
  public DocumentOrder createOrder(
      List<LeafContent> leaves, Mapping mapping, Runnable cancellationCheck) {
    int ordinal = MainTextField.chooseOrdinal(leaves, mapping);
    if (ordinal == MainTextField.NONE) {
      // Not CONCATENATED, which would leave the segment due for another merge.
      return (_, _, _) -> {};
    }
    return (addresses, count, ranges) ->
        sortByRankAndTieKey(
            addresses,
            count,
            computeRanks(leaves, ordinal, ranges, cancellationCheck),
            address -> {
              int index = ranges.findInputIndex(address);
              return leaves.get(index).getIdHash(address - ranges.getStart(index));
            });
  }

  /** Returns the rank of each address. */
  private int[] computeRanks(
      List<LeafContent> leaves, int ordinal, InputRanges ranges, Runnable cancellationCheck) {
    int[] ranks = new int[ranges.getAddressCount()];
    Arrays.fill(ranks, ClusterModel.LAST_RANK);
    ClusterModel model = findOrTrainModel(leaves, ordinal, ranks.length, cancellationCheck);
    for (int index = 0; index < leaves.size(); index++) {
      TextField field = MainTextField.findField(leaves.get(index), ordinal);
      if (field != null) {
        model.computeRanks(field, ranks, ranges.getStart(index), cancellationCheck);
      }
    }
    return ranks;
  }

  private ClusterModel findOrTrainModel(
      List<LeafContent> leaves, int ordinal, int documentCount, Runnable cancellationCheck) {
    ClusterModel model = tryReuseModel(ordinal, documentCount);
    if (model != null) {
      return model;
    }
    List<TextField> fields =
        leaves.stream()
            .map(leaf -> MainTextField.findField(leaf, ordinal))
            .filter(Objects::nonNull)
            .toList();
    model = new ClusterModel(fields, cancellationCheck);
    synchronized (this) {
      current = new TrainedModel(model, ordinal, documentCount);
      orderedCount = 0;
    }
    return model;
  }

  /** Returns null if a merge of {@code documentCount} documents should train a better model. */
  private synchronized @Nullable ClusterModel tryReuseModel(int ordinal, int documentCount) {
    if (current == null || current.fieldOrdinal != ordinal) {
      return null;
    }
    orderedCount += documentCount;
    double minSizeRatio = orderedCount > MAX_ORDERED_COUNT ? 0.25 : 2;
    return documentCount >= minSizeRatio * current.documentCount ? null : current.model;
  }

  /** Sorts on keys that hold a rank, as many high bits of the tie key as fit, and an address. */
  private static void sortByRankAndTieKey(
      int[] addresses, int count, int[] ranks, IntToLongFunction tieKeys) {
    long addressMask = -1L >>> Long.numberOfLeadingZeros(ranks.length);
    int prefixBits = 1 + ClusterModel.RANK_BITS;
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      long unsignedTieKey = tieKeys.applyAsLong(addresses[i]) ^ Long.MIN_VALUE;
      keys[i] =
          (long) ranks[addresses[i]] << (Long.SIZE - prefixBits)
              | (unsignedTieKey >>> prefixBits & ~addressMask)
              | addresses[i];
    }
    Arrays.sort(keys);
    IntComparator byTieKey =
        (first, second) -> Long.compare(tieKeys.applyAsLong(first), tieKeys.applyAsLong(second));
    for (int i = 0, runStart = 0; i < count; i++) {
      addresses[i] = (int) (keys[i] & addressMask);
      if (i + 1 == count || (keys[i] ^ keys[i + 1]) > addressMask) {
        IntArrays.quickSort(addresses, runStart, i + 1, byTieKey);
        runStart = i + 1;
      }
    }
  }
}
