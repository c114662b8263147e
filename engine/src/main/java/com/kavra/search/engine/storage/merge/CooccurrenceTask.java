package com.kavra.search.engine.storage.merge;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.clustering.DocumentClusterer;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SegmentLinker;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.MergeBudget.Cost;
import com.kavra.search.engine.storage.state.OpenLeaf;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the co-occurrence file to a segment that lacks it, or removes it from one that has it. The
 * new segment has hard links to all other files. Documents keep their numbers, so both leaves share
 * their columns, and concurrent writes need no copy.
 */
final class CooccurrenceTask extends SegmentTask {
  /**
   * What is decided before the task starts.
   *
   * @param cost what it reserves of the node's budget
   */
  record Plan(OpenLeaf input, Cost cost) {}

  private final OpenLeaf input;
  private final Segment inputSegment;
  private final DocumentClusterer clusterer;
  private @Nullable OpenLeaf output;

  CooccurrenceTask(EngineContext context, OpenLeaf input, DocumentClusterer clusterer) {
    super(context, List.of(input));
    this.input = input;
    this.inputSegment = (Segment) input.getContent();
    this.clusterer = clusterer;
  }

  @Override
  void buildSegment(Supplier<Runnable> pacers) throws IOException {
    Segment segment =
        SegmentLinker.linkSegment(
            context.workingDirectory(),
            inputSegment,
            /* writesCooccurrences= */ !inputSegment.hasCooccurrences(),
            createRunner(pacers));
    output = new OpenLeaf(segment, input.getColumns(), IntSet.of(), context.closeExecutor());
    clusterer.recordSameOrder(inputSegment, segment);
    segment.loadIndexPages();
    segment.prefaultPages();
  }

  @Override
  void install(LeafSet leaves) {
    OpenLeaf leaf = requireNonNull(output);
    leaf.copyStateFrom(input);
    if (inputSegment.hasCooccurrences()) {
      leaf.markCooccurrencesRemoved();
    }
    leaf.retain();
    leaves.add(leaf);
    input.finishMerge();
    leaves.remove(input);
  }

  @Override
  void release() {
    super.release();
    if (output != null) {
      output.release();
    }
  }
}
