package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.forward.ForwardFile;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SourceFileLimits;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.storage.merge.MergePolicy.Candidate;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.MergeBudget;
import com.kavra.search.engine.storage.state.MergeBudget.Cost;
import com.kavra.search.engine.storage.state.MergeBudget.FreeDisk;
import com.kavra.search.engine.storage.state.MergeBudget.TaskKind;
import com.kavra.search.engine.storage.state.OpenLeaf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fits the merges that {@link MergePolicy} and {@link SpaceReclaimer} choose into the node's disk
 * space and heap. A merge needs room only for the new index and columns. With more, it also copies
 * the source files that have many dead records, and builds column indexes. Confined to the writer
 * thread.
 */
final class MergePlanner {
  /** The permutation, and the lengths of one field. */
  private static final int BASE_HEAP_BYTES_PER_DOCUMENT = 12;

  /**
   * A merge sorts the positions of a term in two arrays, which need contiguous heap as they grow.
   */
  private static final long HEAP_BYTES_PER_POSITION = 16;

  /** The share of the node's column limit from which merges remove dead documents early. */
  static final double RECLAIMING_COLUMN_SHARE = 0.9;

  /** A merge that would keep less of its inputs' co-occurrence bytes slows searches. */
  private static final double MIN_KEPT_COOCCURRENCE_SHARE = 0.75;

  /**
   * A segment is rewritten at a lower dead share if the free space, with that of the co-occurrence
   * files, is under this multiple of its size. Its dead bytes would soon leave no room for that.
   */
  private static final double AMPLE_SPACE_RATIO = 2;

  /** The lowest such share, relative to the configured one. */
  static final double MIN_DEAD_SHARE_SCALE = 1.0 / 3;

  private final EngineContext context;
  private final LeafSet leaves;
  private final FreeDiskMonitor disk;
  private final SpaceReclaimer reclaimer;
  private final CooccurrencePlanner cooccurrences;
  private final LargeMergePermit permit;
  private final SegmentSizeLimit sizeLimit;
  private final MergeBudget budget;
  private final MergePolicy policy;
  private final SourceFileLimits sourceLimits;

  MergePlanner(
      EngineContext context,
      LeafSet leaves,
      FreeDiskMonitor disk,
      SpaceReclaimer reclaimer,
      CooccurrencePlanner cooccurrences,
      LargeMergePermit permit) {
    this.context = context;
    this.leaves = leaves;
    this.disk = disk;
    this.reclaimer = reclaimer;
    this.cooccurrences = cooccurrences;
    this.permit = permit;
    this.sizeLimit = new SegmentSizeLimit(leaves, disk);
    this.budget = context.memory().getMergeBudget();
    this.policy = new MergePolicy(context.settings());
    this.sourceLimits = context.settings().getSourceFileLimits();
  }

  MergePlan planFlush(List<OpenLeaf> chunks, Workload workload) {
    long documentCount = chunks.stream().mapToLong(OpenLeaf::getCurrentCount).sum();
    return new MergePlan(
        chunks,
        Cost.NONE,
        policy.shouldClusterFlush(documentCount, workload),
        /* isSplit= */ false,
        findSharedDictionary(),
        sourceLimits,
        /* buildsColumnIndexes= */ true,
        shouldWriteForwardIndex(documentCount, workload)
            && disk.getMergeSpace().spareBytes()
                > chunks.stream().mapToLong(OpenLeaf::getMemoryBytes).sum(),
        /* cooccurrences= */ null);
  }

  /** Returns a merge that is due, with its cost reserved, or null. */
  @Nullable MergePlan reserveMerge(Workload workload) {
    List<Candidate<OpenLeaf>> candidates = new ArrayList<>(listCandidates());
    List<Candidate<OpenLeaf>> merge = findMerge(candidates, workload, disk.getMergeSpace());
    while (!merge.isEmpty()
        && !permit.tryAcquire(merge.stream().map(Candidate::segment).toList(), workload)) {
      OpenLeaf largest = merge.getFirst().segment();
      candidates.removeIf(candidate -> candidate.segment() == largest);
      merge = findMerge(candidates, workload, disk.getMergeSpace());
    }
    if (merge.isEmpty()) {
      return reserveReclaimingStep();
    }
    return merge.size() == 1 && isDueForSplit(merge.getFirst())
        ? reserveSplit(merge.getFirst())
        : reserveMerge(merge, workload);
  }

  /** The halves link all their source files, and get their optional indexes from later tasks. */
  private @Nullable MergePlan reserveSplit(Candidate<OpenLeaf> candidate) {
    Segment segment = getSegment(candidate.segment());
    Cost cost =
        new Cost(
            segment.estimateLinkingMergeBytes(candidate.currentCount()),
            candidate.mergeCost().heapBytes());
    return !budget.tryReserve(cost, TaskKind.SPLIT, disk.getRewriteSpace())
        ? null
        : new MergePlan(
            List.of(candidate.segment()),
            cost,
            segment.isClustered(),
            /* isSplit= */ true,
            segment.getDictionary(),
            sourceLimits.withMaxCopiedBytes(0),
            /* buildsColumnIndexes= */ false,
            /* writesForwardIndex= */ false,
            /* cooccurrences= */ null);
  }

  private @Nullable MergePlan reserveMerge(List<Candidate<OpenLeaf>> merge, Workload workload) {
    List<OpenLeaf> inputs = merge.stream().map(Candidate::segment).toList();
    boolean isRewrite = merge.size() == 1;
    FreeDisk space = isRewrite ? disk.getRewriteSpace() : disk.getMergeSpace();
    Cost minimum = merge.stream().map(Candidate::mergeCost).reduce(Cost.NONE, Cost::add);
    long fullDiskBytes = inputs.stream().mapToLong(this::estimateFullDiskBytes).sum();
    long diskBytes =
        Math.max(
            minimum.diskBytes(),
            Math.min(
                fullDiskBytes,
                isRewrite && merge.getFirst().isWasteful()
                    ? budget.getDiskBytes(TaskKind.REWRITE, space)
                    : budget.getAvailable(disk.getMergeSpace()).diskBytes()));
    boolean buildsColumnIndexes = hasRoomForIndexes(inputs, minimum);

    long documentCount = merge.stream().mapToLong(Candidate::currentCount).sum();
    long forwardBytes = sumForwardBytes(inputs);
    boolean writesForwardIndex =
        shouldWriteForwardIndex(documentCount, workload)
            && forwardBytes > 0
            && diskBytes + forwardBytes
                <= budget.getAvailableForIndexes(disk.getMergeSpace()).diskBytes();
    CooccurrenceAllowance allowance = planCooccurrences(inputs, fullDiskBytes, workload);
    Cost indexCost = allowance == null ? Cost.NONE : allowance.getCost(documentCount);
    Cost cost =
        new Cost(
            diskBytes + (writesForwardIndex ? forwardBytes : 0) + indexCost.diskBytes(),
            Math.max(
                minimum.heapBytes() + (buildsColumnIndexes ? sumIndexBytes(inputs) : 0),
                documentCount
                        * (BASE_HEAP_BYTES_PER_DOCUMENT
                            + (writesForwardIndex ? SegmentTask.STEP_HEAP_BYTES_PER_DOCUMENT : 0))
                    + indexCost.heapBytes()));
    if (!budget.tryReserve(cost, isRewrite ? TaskKind.REWRITE : TaskKind.MERGE, space)) {
      return null;
    }

    SourceFileLimits limits = getSourceLimits(getSegment(inputs.getFirst()));
    if (lacksSpaceForTraining(inputs, space)) {
      limits = limits.withKeptDictionary();
    }
    boolean limitsCopies = diskBytes < fullDiskBytes;
    long requiredBytes =
        inputs.stream().mapToLong(input -> estimateRequiredBytes(input, isRewrite)).sum();
    return new MergePlan(
        inputs,
        cost,
        policy.shouldCluster(merge, workload),
        /* isSplit= */ false,
        limitsCopies && isRewrite
            ? getSegment(inputs.getFirst()).getDictionary()
            : findSharedDictionary(),
        limitsCopies ? limits.withMaxCopiedBytes(diskBytes - requiredBytes) : limits,
        buildsColumnIndexes,
        writesForwardIndex,
        allowance);
  }

  /** Returns a compaction that is due on a scarce disk, with its cost reserved, or null. */
  SourceCompactionTask.@Nullable Plan reserveSourceCompaction(Workload workload) {
    if (workload != Workload.SERVING || budget.getReclaimingBytes() > 0) {
      return null;
    }
    long maxDiskBytes = budget.getAvailable(disk.getMergeSpace()).diskBytes();
    for (OpenLeaf leaf : leaves.getLeaves()) {
      SourceCompactionTask.Plan plan =
          leaf.isBuffered() || leaf.isMerging() || computeDeadShareScale(getSegment(leaf)) == 1
              ? null
              : SourceCompactionTask.findPlan(leaf, sourceLimits, maxDiskBytes);
      if (plan != null
          && permit.tryAcquire(List.of(leaf), workload)
          && budget.tryReserve(plan.cost(), TaskKind.MERGE, disk.getMergeSpace())) {
        return plan;
      }
    }
    return null;
  }

  /** Returns whether a merge may be waiting for disk space, which other work frees. */
  boolean mayLackDiskSpace() {
    return leaves.getLeaves().stream().mapToLong(leaf -> leaf.getContent().getDiskBytes()).sum()
            > budget.getAvailable(disk.getMergeSpace()).diskBytes()
        || !listReclaimable().isEmpty();
  }

  /** Returns whether one merge of all segments exceeds the disk space that it may take. */
  boolean lacksSpaceForFullMerge() {
    return listCandidates().stream().mapToLong(candidate -> candidate.mergeCost().diskBytes()).sum()
        > budget.getAvailable(disk.getMergeSpace()).diskBytes();
  }

  /** Returns the dictionary of the largest segment, so that merges copy records undecoded. */
  @Nullable SourceDictionary findSharedDictionary() {
    List<OpenLeaf> current = leaves.getLeaves();
    return !current.isEmpty() && current.getFirst().getContent() instanceof Segment largest
        ? largest.getDictionary()
        : null;
  }

  /** Returns the inputs of a merge that is due and fits {@code space}, or none. */
  List<Candidate<OpenLeaf>> findMerge(
      List<Candidate<OpenLeaf>> candidates, Workload workload, FreeDisk space) {
    Cost available = budget.getAvailable(space);
    Cost limit =
        new Cost(
            Math.min(available.diskBytes(), sizeLimit.getMaxMergedBytes()), available.heapBytes());
    boolean isDiskScarce =
        candidates.stream().mapToLong(candidate -> candidate.mergeCost().diskBytes()).sum()
            > limit.diskBytes();
    List<Candidate<OpenLeaf>> merge =
        policy.findMerge(
            omitPeerOfImport(candidates).stream()
                .map(
                    candidate ->
                        isDiskScarce && hasSharedDictionary(candidate.segment())
                            ? limitSourceCopies(candidate)
                            : candidate)
                .toList(),
            workload,
            limit);
    if (!merge.isEmpty() || !budget.permitsLargeRewrite()) {
      return merge;
    }
    List<Candidate<OpenLeaf>> rewrite = findRewrite(candidates, workload, available.diskBytes());
    return rewrite.isEmpty()
        ? findWastefulRewrite(candidates, workload, disk.getRewriteSpace())
        : rewrite;
  }

  /**
   * Omits the larger of two ordered segments of similar size, if a move has brought one. Their
   * merge would write twice the moved bytes again, just when the cluster has shrunk, so it waits
   * until searches have repaid it.
   */
  private List<Candidate<OpenLeaf>> omitPeerOfImport(List<Candidate<OpenLeaf>> candidates) {
    List<Candidate<OpenLeaf>> sorted =
        candidates.stream().sorted(Comparator.comparingInt(it -> -it.currentCount())).toList();
    if (sorted.size() < 2) {
      return candidates;
    }
    List<Candidate<OpenLeaf>> pair = sorted.subList(0, 2);
    boolean isDeferred =
        pair.stream().anyMatch(it -> it.segment().isImported())
            && pair.stream().allMatch(it -> it.isClustered() && !it.isWasteful())
            && pair.getLast().currentCount() >= context.settings().minClusteredDocumentCount()
            && pair.getLast().currentCount() > pair.getFirst().currentCount() / 2
            && !policy.isRepaidBySearches(pair);
    return isDeferred ? sorted.subList(1, sorted.size()) : candidates;
  }

  /** Returns a wasteful segment whose rewrite or split fits {@code space}, or none. */
  List<Candidate<OpenLeaf>> findWastefulRewrite(
      List<Candidate<OpenLeaf>> candidates, Workload workload, FreeDisk space) {
    List<Candidate<OpenLeaf>> wasteful = candidates.stream().filter(Candidate::isWasteful).toList();
    List<Candidate<OpenLeaf>> rewrite =
        findRewrite(wasteful, workload, budget.getDiskBytes(TaskKind.REWRITE, space));
    return rewrite.isEmpty()
        ? findRewrite(
            wasteful.stream().filter(this::isDueForSplit).toList(),
            workload,
            budget.getDiskBytes(TaskKind.SPLIT, space))
        : rewrite;
  }

  private boolean isDueForSplit(Candidate<OpenLeaf> candidate) {
    return candidate.isWasteful() && sizeLimit.isOversized(candidate.segment());
  }

  /** A rewrite that does not fit {@code maxDiskBytes} in full takes all of those, if it can. */
  private List<Candidate<OpenLeaf>> findRewrite(
      List<Candidate<OpenLeaf>> candidates, Workload workload, long maxDiskBytes) {
    return policy.findRewrite(
        candidates.stream()
            .map(
                candidate ->
                    candidate.withDiskBytes(
                        Math.clamp(
                            maxDiskBytes,
                            limitSourceCopies(candidate).mergeCost().diskBytes(),
                            candidate.mergeCost().diskBytes())))
            .toList(),
        workload,
        new Cost(maxDiskBytes, context.memory().getMaxRewriteBytes()),
        context.memory().hasReachedColumnLimit(RECLAIMING_COLUMN_SHARE));
  }

  private @Nullable MergePlan reserveReclaimingStep() {
    List<Candidate<OpenLeaf>> candidates = listReclaimable();
    if (candidates.isEmpty()) {
      return null;
    }
    FreeDisk space = disk.getRewriteSpace();
    SpaceReclaimer.Step step =
        reclaimer.findStep(candidates, space, context.memory().getMaxRewriteBytes());
    if (step == null) {
      return null;
    }
    List<OpenLeaf> inputs = List.of(step.leaf());
    boolean buildsColumnIndexes = hasRoomForIndexes(inputs, step.cost());
    Cost cost = step.cost().add(new Cost(0, buildsColumnIndexes ? sumIndexBytes(inputs) : 0));
    if (!budget.tryReserve(cost, TaskKind.REWRITE, space)) {
      return null;
    }
    reclaimer.startStep(step);
    Segment segment = getSegment(step.leaf());
    return new MergePlan(
        inputs,
        cost,
        segment.isClustered(),
        /* isSplit= */ false,
        segment.getDictionary(),
        step.applyLimits(sourceLimits),
        buildsColumnIndexes,
        /* writesForwardIndex= */ false,
        /* cooccurrences= */ null);
  }

  /** Returns what a merge of {@code inputs} may write beside {@code requiredDiskBytes}, or null. */
  private @Nullable CooccurrenceAllowance planCooccurrences(
      List<OpenLeaf> inputs, long requiredDiskBytes, Workload workload) {
    long documentCount = inputs.stream().mapToLong(OpenLeaf::getCurrentCount).sum();
    long forwardBytes = sumForwardBytes(inputs);
    return cooccurrences.planMerge(
        inputs,
        new Cost(
            requiredDiskBytes + forwardBytes,
            documentCount
                * (BASE_HEAP_BYTES_PER_DOCUMENT
                    + (forwardBytes > 0 ? SegmentTask.STEP_HEAP_BYTES_PER_DOCUMENT : 0))),
        workload);
  }

  /** A merge that trains a better dictionary links no source file. */
  private boolean lacksSpaceForTraining(List<OpenLeaf> inputs, FreeDisk space) {
    SourceDictionary dictionary = findSharedDictionary();
    return dictionary != null
        && dictionary.isImprovedBy(SourceDictionary.MAX_SAMPLE_BYTES)
        && inputs.stream()
                .map(MergePlanner::getSegment)
                .mapToLong(segment -> segment.getDiskBytes() - segment.getOptionalBytes())
                .sum()
            > budget.getAvailable(space).diskBytes();
  }

  private boolean shouldWriteForwardIndex(long documentCount, Workload workload) {
    return ForwardFile.isSupported(context.getFeatureVersion())
        && policy.shouldWriteForwardIndex(documentCount, workload);
  }

  private long sumForwardBytes(List<OpenLeaf> inputs) {
    return ForwardFile.isSupported(context.getFeatureVersion())
        ? inputs.stream()
            .mapToLong(input -> getSegment(input).estimateForwardBytes(input.getCurrentCount()))
            .sum()
        : 0;
  }

  private boolean hasRoomForIndexes(List<OpenLeaf> inputs, Cost cost) {
    return cost.heapBytes() + sumIndexBytes(inputs)
        <= budget.getAvailable(disk.getMergeSpace()).heapBytes();
  }

  private static long sumIndexBytes(List<OpenLeaf> inputs) {
    return inputs.stream().mapToLong(input -> input.getColumns().getIndexBytes()).sum();
  }

  List<Candidate<OpenLeaf>> listCandidates() {
    return leaves.getLeaves().stream()
        .filter(leaf -> !leaf.isBuffered() && !leaf.isMerging())
        .map(this::createCandidate)
        .toList();
  }

  private List<Candidate<OpenLeaf>> listReclaimable() {
    return listCandidates().stream().filter(SpaceReclaimer::isReclaimable).toList();
  }

  private double computeMaxDeadShare(OpenLeaf leaf) {
    if (sizeLimit.isOversized(leaf)) {
      return SegmentSizeLimit.SPLIT_DEAD_SHARE;
    }
    return context.settings().maxDeadShare()
        * (leaf.getTriedCooccurrenceBytes() == OptionalIndexTask.UNTIL_REWRITE
            ? MIN_DEAD_SHARE_SCALE
            : computeDeadShareScale(getSegment(leaf)));
  }

  private double computeDeadShareScale(Segment segment) {
    double freeBytes = (double) disk.getLastingBytes();
    double requiredBytes = (double) (segment.getDiskBytes() - segment.getOptionalBytes());
    return Math.clamp(freeBytes / (AMPLE_SPACE_RATIO * requiredBytes), MIN_DEAD_SHARE_SCALE, 1);
  }

  /** Returns limits under which a merge leaves {@code segment} well below its dead share. */
  private SourceFileLimits getSourceLimits(Segment segment) {
    return sourceLimits.withMaxUnreferencedShare(
        sourceLimits.maxUnreferencedShare() * computeDeadShareScale(segment));
  }

  private Candidate<OpenLeaf> createCandidate(OpenLeaf leaf) {
    Segment segment = getSegment(leaf);
    int currentCount = leaf.getCurrentCount();
    long leafBytesPerDocument =
        (leaf.getMemoryBytes() - leaf.getColumns().getIndexBytes()) / segment.getDocumentCount();
    // The steps have ended when the new columns are allocated.
    long documentBytes =
        currentCount
            * (BASE_HEAP_BYTES_PER_DOCUMENT
                + Math.max(MergeTask.STEP_HEAP_BYTES_PER_DOCUMENT, leafBytesPerDocument));
    long heapBytes =
        Math.max(documentBytes, HEAP_BYTES_PER_POSITION * segment.getMaxLaterPositionCount());
    return new Candidate<>(
        leaf,
        currentCount,
        1 - segment.estimateUsedShare(currentCount),
        computeMaxDeadShare(leaf),
        1 - (double) currentCount / segment.getDocumentCount(),
        segment.isClustered(),
        new Cost(estimateFullDiskBytes(leaf), heapBytes),
        (long) segment.getDocumentCount() + segment.getMaxLaterPositionCount(),
        countRepayingSearches(leaf));
  }

  /**
   * Returns the searches of {@code leaf} that count toward its {@link Candidate#mergeCost}. The
   * others repay its co-occurrence files. None counts if a merge would lose much of those, and so
   * slow searches.
   */
  private long countRepayingSearches(OpenLeaf leaf) {
    long oldBytes = getSegment(leaf).getCooccurrenceBytes();
    if (oldBytes == 0) {
      return leaf.getSearchCount();
    }
    List<OpenLeaf> inputs =
        leaves.getLeaves().stream()
            .filter(
                input -> !input.isBuffered() && input.getCurrentCount() <= leaf.getCurrentCount())
            .toList();
    long otherBytes = inputs.stream().mapToLong(this::estimateFullDiskBytes).sum();
    CooccurrenceAllowance allowance = planCooccurrences(inputs, otherBytes, Workload.SERVING);
    return allowance == null
            || (double) allowance.diskBytes() < MIN_KEPT_COOCCURRENCE_SHARE * (double) oldBytes
        ? 0
        : (long)
            ((double) leaf.getSearchCount()
                * (double) otherBytes
                / (double) (otherBytes + oldBytes));
  }

  /** Returns what a merge writes for {@code leaf} if the disk has room for all source copies. */
  long estimateFullDiskBytes(OpenLeaf leaf) {
    Segment segment = getSegment(leaf);
    return hasSharedDictionary(leaf)
        ? segment.estimateMergeBytes(leaf.getCurrentCount(), getSourceLimits(segment))
        : (long)
            (segment.estimateUsedShare(leaf.getCurrentCount()) * (double) segment.getDiskBytes());
  }

  /** Returns what a merge writes for {@code leaf} if it links every source file that it can. */
  long estimateRequiredBytes(OpenLeaf leaf, boolean isRewrite) {
    return isRewrite || hasSharedDictionary(leaf)
        ? getSegment(leaf).estimateLinkingMergeBytes(leaf.getCurrentCount())
        : estimateFullDiskBytes(leaf);
  }

  /** A merge compresses the sources of any other segment again. */
  private boolean hasSharedDictionary(OpenLeaf leaf) {
    return getSegment(leaf).getDictionary() == findSharedDictionary();
  }

  /**
   * Returns {@code candidate} with the least disk space in which a merge frees some of its dead
   * bytes: the new index, and one source file unless it has dead documents to drop.
   */
  private Candidate<OpenLeaf> limitSourceCopies(Candidate<OpenLeaf> candidate) {
    if (candidate.deadShare() < MergePolicy.MIN_RECLAIMED_SHARE) {
      return candidate;
    }
    Segment segment = getSegment(candidate.segment());
    long minCopiedBytes =
        candidate.deadDocumentShare() > MergePolicy.MIN_RECLAIMED_SHARE
            ? 0
            : segment.getMaxSourceFileCopyBytes(getSourceLimits(segment));
    long minBytes = segment.estimateLinkingMergeBytes(candidate.currentCount()) + minCopiedBytes;
    return candidate.withDiskBytes(Math.min(minBytes, candidate.mergeCost().diskBytes()));
  }

  static Segment getSegment(OpenLeaf leaf) {
    return (Segment) leaf.getContent();
  }
}
