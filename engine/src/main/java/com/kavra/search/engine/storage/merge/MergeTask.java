package com.kavra.search.engine.storage.merge;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.clustering.ClusteredOrder;
import com.kavra.search.engine.clustering.DocumentClusterer;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.segment.DocumentSelection;
import com.kavra.search.engine.segment.DocumentSelection.Input;
import com.kavra.search.engine.segment.OptionalIndexes;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SegmentWriter;
import com.kavra.search.engine.segment.SelectedSegment;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One flush or merge.
 *
 * <p>Writes continue on the input leaves meanwhile. The task holds no snapshot, which would keep
 * every overwritten value for its whole duration. It copies the columns last, then copies again the
 * documents that changed, until few enough remain for the writer thread to finish (I8).
 */
final class MergeTask extends SegmentTask {
  private static final int MAX_CATCH_UP_ROUNDS = 8;
  private static final int MAX_CHANGES_FOR_WRITER = 1_000;

  private final DocumentClusterer clusterer;
  private final Mapping mapping;
  private final MergePlan plan;
  private @Nullable DocumentPermutation permutation;

  /** By output of the permutation. */
  private final List<OpenLeaf> outputs = new ArrayList<>();

  MergeTask(EngineContext context, MergePlan plan, DocumentClusterer clusterer, Mapping mapping) {
    super(context, plan.inputs());
    this.clusterer = clusterer;
    this.mapping = mapping;
    this.plan = plan;
  }

  @Override
  void buildSegment(Supplier<Runnable> pacers) throws IOException {
    StepRunner runner = createRunner(pacers);
    DocumentOrder order = createOrder(runner);
    DocumentSelection selection = selectDocuments(order);
    if (selection.getPermutation().getDocumentCount() == 0) {
      return;
    }
    permutation = selection.getPermutation();
    List<Segment> segments;
    try {
      segments = writeSegments(selection, runner);
      if (order instanceof ClusteredOrder clustered) {
        clustered.recordSegment(segments.getFirst());
      }
      changedDocuments.forEach(changed -> changed.drain(_ -> {}));
      openOutputs(selection, segments, runner);
    } finally {
      selection.releaseStoredColumns(context.workingDirectory());
    }
    for (int index = 0; index < outputs.size(); index++) {
      // Source reads during a long merge may have evicted what it wrote.
      segments.get(index).loadIndexPages();
      outputs
          .get(index)
          .prepareForSearches(
              plan.buildsColumnIndexes()
                  ? inputLeaves.stream().map(OpenLeaf::getColumns).toList()
                  : List.of(),
              runner);
    }
    if (plan.buildsColumnIndexes()) {
      outputs.forEach(output -> warmCaches(output, runner));
    }
    int round = 0;
    while (copyChanges() > MAX_CHANGES_FOR_WRITER && round < MAX_CATCH_UP_ROUNDS) {
      round++;
    }
  }

  private List<Segment> writeSegments(DocumentSelection selection, StepRunner runner)
      throws IOException {
    CooccurrenceAllowance cooccurrences = plan.cooccurrences();
    selection.storeColumns(
        context.workingDirectory(), mapping, context.getFeatureVersion(), LATEST, runner);
    return SegmentWriter.write(
        context.workingDirectory(),
        context.workingDirectory().getDirectory(),
        selection,
        context.getFeatureVersion(),
        plan.dictionary(),
        plan.sourceLimits(),
        new OptionalIndexes(
            plan.writesForwardIndex(),
            cooccurrences == null ? null : cooccurrences.createBudget(inputLeaves, mapping)),
        runner);
  }

  private DocumentOrder createOrder(StepRunner runner) {
    if (!plan.isClustered()) {
      return DocumentOrder.CONCATENATED;
    }
    // The halves of a split keep the order of their input.
    return plan.isSplit()
        ? (_, _, _) -> {}
        : clusterer.createOrder(
            inputLeaves.stream().map(OpenLeaf::getContent).toList(), mapping, runner);
  }

  private DocumentSelection selectDocuments(DocumentOrder order) {
    List<Input> inputs = inputLeaves.stream().map(MergeTask::createInput).toList();
    if (plan.isSplit()) {
      IntUnaryOperator halves = ((Segment) inputs.getFirst().content()).createSplit();
      DocumentSelection split =
          new DocumentSelection(
              inputs,
              LATEST,
              /* outputCount= */ 2,
              (_, document) -> halves.applyAsInt(document),
              order);
      if (split.getSegments().stream().allMatch(half -> half.getDocumentCount() > 0)) {
        return split;
      }
    }
    return new DocumentSelection(inputs, LATEST, /* outputCount= */ 1, (_, _) -> 0, order);
  }

  /** Gives each of {@code segments} its columns and an owner, or deletes it. */
  private void openOutputs(DocumentSelection selection, List<Segment> segments, StepRunner runner)
      throws IOException {
    try {
      for (SelectedSegment selected : selection.getSegments()) {
        outputs.add(
            new OpenLeaf(
                segments.get(outputs.size()),
                selected.copyColumns(context.undoLog(), LATEST, runner),
                selected.getPartitionOrdinals(),
                context.closeExecutor()));
      }
    } catch (RuntimeException e) {
      for (Segment segment : segments.subList(outputs.size(), segments.size())) {
        segment.delete();
      }
      throw e;
    }
  }

  @Override
  void install(LeafSet leaves) {
    if (!outputs.isEmpty()) {
      copyChanges();
    }
    for (OpenLeaf leaf : outputs) {
      leaf.setMayHoldDroppedPartition(
          inputLeaves.stream().anyMatch(OpenLeaf::mayHoldDroppedPartition)
              && SpaceReclaimer.hasUnreferencedSources((Segment) leaf.getContent()));
      leaf.forgetPartitions(
          IntOpenHashSet.toSet(
              leaf.getPartitions().stream()
                  .mapToInt(PartitionId::toOrdinal)
                  .filter(
                      ordinal ->
                          inputLeaves.stream().noneMatch(input -> input.hasPartition(ordinal)))));
      CooccurrenceAllowance cooccurrences = plan.cooccurrences();
      leaf.setTriedCooccurrenceBytes(cooccurrences == null ? 0 : cooccurrences.diskBytes());
      leaf.retain();
      leaves.add(leaf);
    }
    for (OpenLeaf input : inputLeaves) {
      input.finishMerge();
      leaves.remove(input);
    }
  }

  @Override
  void release() {
    super.release();
    outputs.forEach(OpenLeaf::release);
  }

  private int copyChanges() {
    DocumentPermutation numbers = requireNonNull(permutation);
    int changeCount = 0;
    for (int i = 0; i < inputLeaves.size(); i++) {
      LeafColumns columns = inputLeaves.get(i).getColumns();
      int[] newNumbers = numbers.getNewNumbers(i);
      changeCount +=
          changedDocuments
              .get(i)
              .drain(
                  document -> {
                    int newNumber = newNumbers[document];
                    if (newNumber != DocumentPermutation.SKIPPED) {
                      int index = numbers.findOutputIndex(newNumber);
                      outputs
                          .get(index)
                          .getColumns()
                          .refreshDocument(
                              columns,
                              document,
                              newNumber - numbers.getOutputs().get(index).start());
                    }
                  });
    }
    return changeCount;
  }

  private static Input createInput(OpenLeaf leaf) {
    return new Input(leaf.getContent(), leaf.getColumns(), leaf.getContent().getDocumentCount());
  }
}
