package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Complement;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.CurrentTask;
import java.util.BitSet;
import java.util.Collections;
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
    PartitionFilter.Selection selection = findMixedSelection(context.getLeaf(), partitions);
    return selection == null
        ? SearchScope.matchVisibleDocuments(context.getLeaf(), partitions)
        : Conjunction.intersect(
            LiveMatcher.matchLive(context.getLeaf()),
            context.getValue(new Key(selection.included())).createMatcher(context));
  }

  /**
   * Like {@link #matchVisibleDocuments}, but builds nothing. During a fence a read covers either
   * the partitions that leave or all others, and {@link ColumnFiller} has cached the former.
   */
  static Matcher matchWithoutLoading(LeafContext context, Predicate<PartitionId> partitions) {
    Leaf leaf = context.getLeaf();
    PartitionFilter.Selection selection = findMixedSelection(leaf, partitions);
    if (selection != null) {
      PartitionDocuments excluded = context.findOptionalValue(new Key(selection.excluded()));
      PartitionDocuments members =
          excluded != null ? excluded : context.findOptionalValue(new Key(selection.included()));
      if (members != null) {
        Matcher matcher = members.createMatcher(context);
        return Conjunction.intersect(
            LiveMatcher.matchLive(leaf), excluded != null ? Complement.negate(matcher) : matcher);
      }
    }
    return SearchScope.matchVisibleDocuments(leaf, partitions);
  }

  /** Returns null unless {@code leaf} is frozen, and has {@code partitions} and also others. */
  private static PartitionFilter.@Nullable Selection findMixedSelection(
      Leaf leaf, Predicate<PartitionId> partitions) {
    if (partitions == SearchScope.ALL_PARTITIONS || leaf.isGrowing()) {
      return null;
    }
    PartitionFilter.Selection selection =
        PartitionFilter.from(partitions).selectPartitions(leaf.getPartitions());
    return selection.included().isEmpty() || selection.excluded().isEmpty() ? null : selection;
  }

  private Matcher createMatcher(LeafContext context) {
    return SetMatcher.matchSet(documents, context.getLeaf().getMaxDocument());
  }

  @Override
  public long getMemoryBytes() {
    return documents.getMemoryBytes();
  }

  /** Has at least one of {@code partitions}. */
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
      minOrdinal = Collections.min(partitions).toOrdinal();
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
