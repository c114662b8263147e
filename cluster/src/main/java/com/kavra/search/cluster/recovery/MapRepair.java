package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.recovery.IndexShardStates.Copy;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Derives the owners of an index's partitions from its shards. After the loss of a majority, the
 * map and each shard's log may end at different times, so none of them alone is right. Used once.
 *
 * <p>A shard that has kept its majority keeps what it owns. Any other partition goes to the
 * suspended shard with the highest {@code _seq_no}, which continues across moves. An abandoned
 * shard that may be reopened yields none to a suspended one, since its log would still own it,
 * unless the map has lost that move. Its move into a copy without files stays in the map.
 */
final class MapRepair {
  private final IndexShardStates survey;
  private final IndexId indexId;
  private final Set<ShardId> reopenableShards;
  private final SortedMap<PartitionId, List<Copy>> copiesByPartition;
  private final List<MapChange> changes = new ArrayList<>();

  /** The surveyed map with {@link #changes}. */
  private ClusterMap map;

  private MapRepair(IndexShardStates survey, Set<ShardId> reopenableShards) {
    this.survey = survey;
    this.reopenableShards = reopenableShards;
    indexId = survey.indexId();
    map = survey.map();
    copiesByPartition = survey.groupCopiesByPartition();
  }

  /** The first pass finds the shards that are kept even if they yield every partition they can. */
  static IndexRepair planRepair(IndexShardStates survey) {
    ClusterMap map =
        survey.map().applyChanges(new MapRepair(survey, Set.of()).planChanges().changes());
    Set<ShardId> reopenableShards =
        map.getShards(survey.indexId()).stream()
            .map(ShardInfo::id)
            .filter(
                shardId -> survey.mayReopen(shardId) && IndexShardStates.isShardKept(map, shardId))
            .collect(Collectors.toSet());
    return new MapRepair(survey, reopenableShards).planChanges();
  }

  /**
   * Returns the shards with a majority whose unfinished import is the newest copy of its partition.
   * Only a suspended shard can become the owner of such a copy.
   */
  static Set<ShardId> findNewestImports(IndexShardStates survey) {
    return survey.groupCopiesByPartition().values().stream()
        .flatMap(List::stream)
        .filter(
            copy ->
                !copy.isSuspended()
                    && copy.getPhase() == PartitionPhase.IMPORTING
                    && !copy.getState().lacksImportedDocuments()
                    && !survey.isInLaterMove(copy)
                    && !becomesOwner(survey, copy)
                    && becomesOwner(survey.withLostShard(copy.shardId()), copy))
        .map(Copy::shardId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean becomesOwner(IndexShardStates survey, Copy copy) {
    ClusterMap repaired = survey.map().applyChanges(planRepair(survey).changes());
    return copy.shardId()
        .equals(repaired.getRouting(survey.indexId()).findShard(copy.content().id()));
  }

  private IndexRepair planChanges() {
    openFirstGeneration();
    addMissingGenerations();
    copiesByPartition.forEach(this::repairOwner);
    survey.lostShards().stream().filter(survey::hasNoCopy).forEach(this::removeOrAbandonShard);
    return new IndexRepair(
        indexId,
        survey.map().getRouting(indexId).getAllGenerations(),
        changes,
        survey.getNewestSchema());
  }

  /**
   * The controller cannot open a generation without one of its shards, and would drop the index.
   */
  private void openFirstGeneration() {
    if (map.getRouting(indexId).getGenerations().isEmpty()
        && survey.hasWriteSession()
        && survey.lostShards().stream().anyMatch(survey::hasNoCopy)) {
      putGeneration(getGenerations().getFirst().withState(GenerationState.OPEN));
      for (ShardInfo shard : map.getShards(indexId)) {
        if (survey.hasNoCopy(shard.id())) {
          addChange(new MapChange.PutShard(shard.withState(ShardState.ACTIVE)));
        }
      }
    }
  }

  /** Leaves the last one opening, so that the controller completes its rollover. */
  private void addMissingGenerations() {
    int newestNumber =
        copiesByPartition.keySet().stream().mapToInt(PartitionId::generation).max().orElse(0);
    while (getGenerations().getLast().number() < newestNumber) {
      Generation last = getGenerations().getLast();
      if (last.state() == GenerationState.OPENING) {
        getGenerations().stream()
            .filter(generation -> generation.state() == GenerationState.OPEN)
            .forEach(generation -> putGeneration(generation.withState(GenerationState.SEALING)));
        putGeneration(last.withState(GenerationState.OPEN));
      }
      putGeneration(
          new Generation(last.number() + 1, GenerationState.OPENING, last.shardsBySlot()));
    }
  }

  private void repairOwner(PartitionId partition, List<Copy> copies) {
    ShardId mappedOwner = map.getRouting(indexId).findShard(partition);
    if (mappedOwner == null || copies.stream().anyMatch(survey::isInLaterMove)) {
      return;
    }
    Optional<MoveInfo> move =
        map.getMoves().stream()
            .filter(
                candidate ->
                    candidate.indexId().equals(indexId) && candidate.partition().equals(partition))
            .findFirst();
    if (move.isPresent()) {
      if (hasCompleted(move.get(), copies)) {
        addChange(new MapChange.RemoveMove(move.get().id()));
        mappedOwner = move.get().target();
      } else if ((survey.hasNoCopy(move.get().target())
              && IndexShardStates.canReclaim(survey.map(), move.get()))
          || survey.isSourceOnlyCompleteCopy(move.get())
          || wasRefused(move.get(), copies)) {
        // The source has ended the move before the survey.
        addChange(new MapChange.RemoveMove(move.get().id()));
      } else if (!isSourceStale(move.get(), copies)) {
        replaceOutdatedSource(move.get(), copies);
        return;
      }
    }
    ShardId owner = selectOwner(copies, mappedOwner);
    assignPartition(partition, owner);
    copies.forEach(copy -> adoptUnlistedMove(copy, owner));
  }

  /**
   * The log of a lost source may end before it received the partition, or before another copy does.
   * A target that may be reopened can have taken over, so the newest copy continues that move.
   */
  private void replaceOutdatedSource(MoveInfo move, List<Copy> copies) {
    ShardId owner = selectOwner(copies, move.source());
    if (survey.hasMajority(move.source())
        || survey.mayReopen(move.source())
        || owner.equals(move.source())
        || survey.hasMajority(owner)) {
      return;
    }
    addChange(new MapChange.RemoveMove(move.id()));
    assignPartition(move.partition(), owner);
    if (survey.hasNoCopy(move.target())) {
      addAbortedMove(move.id(), move.partition(), owner, move.target());
    }
  }

  private boolean hasCompleted(MoveInfo move, List<Copy> copies) {
    ShardId witness = survey.hasNoCopy(move.source()) ? move.target() : move.source();
    return copies.stream()
        .filter(
            copy -> copy.getState().epoch() != move.id() || !needsDocumentsOf(move.source(), copy))
        .anyMatch(
            copy -> copy.shardId().equals(witness) && copy.getState().hasCompletedMove(move.id()));
  }

  /** Returns whether {@code source} may have the only copy of what {@code target} lacks. */
  private boolean needsDocumentsOf(ShardId source, Copy target) {
    return survey.mayReopen(source) && target.isActivatedWithoutFiles();
  }

  private boolean needsUnlistedMove(ShardId mappedOwner, Copy target) {
    return needsDocumentsOf(mappedOwner, target)
        && map.isUnknownToRecovery(target.getState().epoch());
  }

  /** Returns whether the source, which is suspended by now, lacked the partition when asked. */
  private static boolean wasRefused(MoveInfo move, List<Copy> copies) {
    return copies.stream()
        .anyMatch(
            copy ->
                copy.shardId().equals(move.source())
                    && copy.isSuspended()
                    && !copy.getPhase().hasDocuments()
                    && copy.getState().epoch() == move.id());
  }

  /** Returns whether the move was planned from a wrong owner, which will report it as aborted. */
  private boolean isSourceStale(MoveInfo move, List<Copy> copies) {
    return survey.hasMajority(move.source())
        && copies.stream()
            .noneMatch(
                copy -> copy.shardId().equals(move.source()) && copy.getPhase().hasDocuments());
  }

  private ShardId selectOwner(List<Copy> copies, ShardId mappedOwner) {
    List<Copy> held = copies.stream().filter(copy -> copy.getPhase().hasDocuments()).toList();
    return held.stream()
        .filter(
            copy ->
                !copy.isSuspended()
                    && (copy.getPhase() != PartitionPhase.IMPORTING || isActivated(copy, copies)))
        // A fenced source stays the owner in the map until its move has ended.
        .max(
            Comparator.comparing((Copy copy) -> copy.getPhase() == PartitionPhase.FENCED)
                .thenComparing(copy -> !copy.isActivatedWithoutFiles())
                .thenComparing(copy -> copy.shardId().equals(mappedOwner)))
        .or(
            () ->
                held.stream()
                    .filter(
                        copy ->
                            copy.isSuspended()
                                && !needsUnlistedMove(mappedOwner, copy)
                                && !survey.isUnmergeableImport(copy, copies)
                                && (!reopenableShards.contains(mappedOwner)
                                    || hasCompletedUnknownMove(copy)))
                    .max(
                        Comparator.comparing((Copy copy) -> copy.content().isComplete())
                            .thenComparingLong(copy -> copy.content().nextSequenceNumber())
                            .thenComparing(copy -> copy.shardId().equals(mappedOwner))))
        .map(Copy::shardId)
        .orElseGet(() -> findLastSuccessor(copies, mappedOwner));
  }

  private boolean hasCompletedUnknownMove(Copy copy) {
    return copy.content().isComplete()
        && copy.getState().completedEpochs().stream().anyMatch(map::isUnknownToRecovery);
  }

  /** The shards are read one by one, so a move may end between the reads of its two shards. */
  private static boolean isActivated(Copy target, List<Copy> copies) {
    return copies.stream()
        .anyMatch(copy -> copy.getState().hasCompletedMove(target.getState().epoch()));
  }

  /** No shard has the documents. A shard with a majority does not take back a moved partition. */
  private ShardId findLastSuccessor(List<Copy> copies, ShardId mappedOwner) {
    return copies.stream()
        .filter(copy -> !copy.isSuspended() && copy.getPhase() == PartitionPhase.MOVED)
        .max(Comparator.comparingLong(copy -> copy.getState().completedEpochs().getLast()))
        .map(copy -> requireNonNull(copy.getState().successor()).shardId())
        .filter(
            successor -> survey.hasMajority(mappedOwner) && survey.lostShards().contains(successor))
        .orElse(mappedOwner);
  }

  /**
   * Lists, for an abort, a move that the map has lost, if a shard with a majority still runs it or
   * a reopened {@code owner} must complete it.
   */
  private void adoptUnlistedMove(Copy copy, ShardId owner) {
    PartitionState state = copy.getState();
    boolean isUnfinished =
        copy.isActivatedWithoutFiles()
            ? needsUnlistedMove(owner, copy)
            : !copy.isSuspended()
                && state.phase().hasDocuments()
                && state.phase() != PartitionPhase.ACTIVE;
    if (!isUnfinished
        || map.findMove(state.epoch()) != null
        || survey.map().findMove(state.epoch()) != null) {
      return;
    }
    ShardId target = state.successor() == null ? copy.shardId() : state.successor().shardId();
    if (!target.equals(owner) && map.findShard(target) != null) {
      addAbortedMove(state.epoch(), copy.content().id(), owner, target);
    }
  }

  private void addAbortedMove(long epoch, PartitionId partition, ShardId source, ShardId target) {
    addChange(
        new MapChange.PutMove(
            new MoveInfo(
                epoch, indexId, partition, source, target, 0, /* abortRequested= */ true)));
  }

  /** The partitions of an opening generation have had no write, so other shards can take them. */
  private void removeOrAbandonShard(ShardId shardId) {
    if (map.findShard(shardId) == null) {
      return;
    }
    IndexRouting routing = map.getRouting(indexId);
    if (routing.getGenerations().isEmpty()
        || routing.getPartitionsByShard().containsKey(shardId)
        || map.getMoves().stream().anyMatch(move -> move.involvesShard(shardId))) {
      if (!map.isShardAbandoned(shardId)) {
        addChange(new MapChange.AbandonShard(shardId));
      }
      return;
    }
    for (PartitionId partition :
        getGenerations().getLast().groupPartitionsByShard().getOrDefault(shardId, List.of())) {
      assignPartition(partition, routing.getNewestGeneration().getShard(partition.slot()));
    }
    addChange(new MapChange.RemoveShard(shardId));
  }

  private void assignPartition(PartitionId partition, ShardId owner) {
    if (!owner.equals(map.getRouting(indexId).findShard(partition))) {
      addChange(new MapChange.AssignPartition(indexId, partition, owner));
    }
  }

  private List<Generation> getGenerations() {
    return map.getRouting(indexId).getAllGenerations();
  }

  private void putGeneration(Generation generation) {
    addChange(new MapChange.PutGeneration(indexId, generation));
  }

  private void addChange(MapChange change) {
    changes.add(change);
    map = map.applyChanges(List.of(change));
  }
}
