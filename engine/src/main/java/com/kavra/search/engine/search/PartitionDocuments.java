package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.CurrentTask;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of some partitions of a leaf, whether or not they are live. A count visits every
 * document of its term, and intersecting words is far cheaper than looking up the partition of
 * each.
 */
record PartitionDocuments(DocumentSet documents) implements LeafValue {
  private static final int DOCUMENTS_PER_STEP = 32_768;

  /**
   * Like {@link SearchScope#matchVisibleDocuments}, for the context of the root level. The result
   * is invalid if {@code context} is suspended afterwards.
   */
  static Matcher matchVisibleDocuments(LeafContext context, Predicate<PartitionId> partitions) {
    Leaf leaf = context.getLeaf();
    if (partitions != SearchScope.ALL_PARTITIONS && !leaf.isGrowing()) {
      List<PartitionId> selected =
          leaf.getPartitions().stream().filter(partitions).sorted().toList();
      if (!selected.isEmpty() && selected.size() < leaf.getPartitions().size()) {
        DocumentSet members = context.getValue(new Key(selected)).documents;
        return Conjunction.intersect(
            LiveMatcher.matchLive(leaf), SetMatcher.matchSet(members, leaf.getMaxDocument()));
      }
    }
    return SearchScope.matchVisibleDocuments(leaf, partitions);
  }

  @Override
  public long getMemoryBytes() {
    return documents.getMemoryBytes();
  }

  /** Has at least one of {@code partitions}, which ascend. */
  private record Key(List<PartitionId> partitions) implements LeafKey<PartitionDocuments> {
    private static final long BYTES_PER_PARTITION = 32;

    @Override
    public StepwiseBuilder<PartitionDocuments> createLoader(LeafContext context) {
      return new Loader(context.getLeaf(), partitions);
    }

    @Override
    public Class<PartitionDocuments> getValueType() {
      return PartitionDocuments.class;
    }

    @Override
    public PartitionDocuments getEmptyValue() {
      return new PartitionDocuments(DocumentSet.getEmptySet());
    }

    @Override
    public long getMemoryBytes() {
      return BYTES_PER_PARTITION * partitions.size();
    }
  }

  private static final class Loader implements StepwiseBuilder<PartitionDocuments> {
    private final Leaf leaf;
    private final int minOrdinal;

    /** The ordinals of the selected partitions, minus {@link #minOrdinal}. */
    private final BitSet selectedOffsets = new BitSet();

    private final FixedBitSet members;
    private int nextDocument;

    Loader(Leaf leaf, List<PartitionId> partitions) {
      this.leaf = leaf;
      minOrdinal = partitions.getFirst().toOrdinal();
      for (PartitionId partition : partitions) {
        selectedOffsets.set(partition.toOrdinal() - minOrdinal);
      }
      CurrentTask.reserveMemory(leaf.getMaxDocument() / Byte.SIZE);
      members = new FixedBitSet(leaf.getMaxDocument());
    }

    @Override
    public @Nullable PartitionDocuments advance(Scratch scratch) {
      int end = nextDocument + Math.min(DOCUMENTS_PER_STEP, members.length() - nextDocument);
      long[] words = members.getBits();
      for (int document = nextDocument; document < end; document++) {
        int offset = leaf.getPartitionOrdinal(document) - minOrdinal;
        words[document >>> 6] |= (offset >= 0 && selectedOffsets.get(offset) ? 1L : 0) << document;
      }
      nextDocument = end;
      return end < members.length() ? null : new PartitionDocuments(DocumentSet.fromBits(members));
    }
  }
}
