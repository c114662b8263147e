package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.kavra.search.cluster.recovery.RecoveryMessages.DuplicateCheck;
import com.kavra.search.cluster.recovery.RecoveryMessages.PartitionCopy;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult.PartitionContent;
import com.kavra.search.cluster.shard.protocol.CommandResult.ShardContent;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the shards of one index hold, read after {@code map} was confirmed.
 *
 * @param contents lacks the shards that have no copy, or no log yet
 * @param lostShards those without a majority. The ones among {@code contents} are suspended.
 */
record IndexShardStates(
    ClusterMap map,
    IndexId indexId,
    SortedMap<ShardId, ShardContent> contents,
    Set<ShardId> lostShards,
    Function<ShardInfo, ShardLocation> locateShard) {
  /** The phases of a partition on the shard to which the map gives it. */
  private static final ImmutableSet<PartitionPhase> OWNER_PHASES =
      ImmutableSet.of(
          PartitionPhase.ACTIVE,
          PartitionPhase.EXPORTING,
          PartitionPhase.FENCED,
          PartitionPhase.RETIRED);

  /** One shard's copy of a partition. */
  record Copy(ShardId shardId, boolean isSuspended, PartitionContent content) {
    PartitionState getState() {
      return content.state();
    }

    /** Two partitions that one log owns are from the same moment, and so have no id in common. */
    private boolean mayShareIdsWith(Copy later) {
      return later.content.id().generation() > content.id().generation()
          && !(later.shardId.equals(shardId) && getPhase().isOwned() && later.getPhase().isOwned());
    }

    /** Returns whether this copy holds only what was written after its export. */
    boolean isActivatedWithoutFiles() {
      return getState().lacksImportedDocuments()
          || (!content.isComplete()
              && getPhase() == PartitionPhase.ACTIVE
              && getState().hasCompletedMove(getState().epoch()));
    }

    PartitionPhase getPhase() {
      return content.state().phase();
    }
  }

  SortedMap<PartitionId, List<Copy>> groupCopiesByPartition() {
    SortedMap<PartitionId, List<Copy>> copies = new TreeMap<>();
    contents.forEach(
        (shardId, shard) ->
            shard
                .partitions()
                .forEach(
                    partition ->
                        copies
                            .computeIfAbsent(partition.id(), _ -> new ArrayList<>())
                            .add(new Copy(shardId, lostShards.contains(shardId), partition))));
    return copies;
  }

  /**
   * Returns the suspended copy of the source, if {@code target} is a suspended import that is ahead
   * of it in the same move. Each of the two may then hold writes that the other lacks.
   */
  private Optional<Copy> findLaggingSource(Copy target, List<Copy> copies) {
    if (!target.isSuspended()
        || target.getPhase() != PartitionPhase.IMPORTING
        || target.isActivatedWithoutFiles()
        || !target.content().isComplete()) {
      return Optional.empty();
    }
    return copies.stream()
        .filter(
            source ->
                source.isSuspended()
                    && source.content().isComplete()
                    && source
                        .getState()
                        .isInPhase(PartitionPhase.EXPORTING, target.getState().epoch())
                    && source.content().nextSequenceNumber()
                        < target.content().nextSequenceNumber())
        .findFirst();
  }

  private boolean canMerge(Copy source, Copy target) {
    return Stream.of(source, target)
        .map(copy -> requireNonNull(contents.get(copy.shardId())).schema().featureVersion())
        .allMatch(version -> version.isAtLeast(FeatureVersion.V5));
  }

  /**
   * Returns whether {@code copy} may lack writes of its source among {@code copies}, which no
   * {@link ImportMerge} can add before feature version 5.
   */
  boolean isUnmergeableImport(Copy copy, List<Copy> copies) {
    return findLaggingSource(copy, copies).filter(source -> !canMerge(source, copy)).isPresent();
  }

  List<ImportMerge> listImportMerges() {
    List<ImportMerge> merges = new ArrayList<>();
    for (List<Copy> copies : groupCopiesByPartition().values()) {
      for (Copy target : copies) {
        findLaggingSource(target, copies)
            .filter(source -> canMerge(source, target))
            .map(
                source ->
                    new ImportMerge(
                        new MoveId(target.content().id(), target.getState().epoch()),
                        locateCopy(source).shard(),
                        locateCopy(target).shard()))
            .ifPresent(merges::add);
      }
    }
    return merges;
  }

  IndexShardStates withLostShard(ShardId shardId) {
    return new IndexShardStates(
        map, indexId, contents, Sets.union(lostShards, Set.of(shardId)), locateShard);
  }

  long computeHighestMoveEpoch() {
    return contents.values().stream()
        .flatMap(shard -> shard.partitions().stream())
        .mapToLong(partition -> partition.state().epoch())
        .max()
        .orElse(0);
  }

  /** A move that began after the map was read is between shards that have a majority. */
  boolean isInLaterMove(Copy copy) {
    long firstEpoch = map.getNextOperationId();
    PartitionState state = copy.getState();
    return (state.epoch() >= firstEpoch && state.phase().hasDocuments() && !copy.isSuspended())
        || state.completedEpochs().stream().anyMatch(epoch -> epoch >= firstEpoch);
  }

  /** Returns whether the suspended target of {@code move} has imported it without its files. */
  boolean isSourceOnlyCompleteCopy(MoveInfo move) {
    return lostShards.contains(move.target())
        && findContent(move.target(), move.partition())
            .filter(content -> !content.isComplete())
            .isPresent()
        && findContent(move.source(), move.partition())
            .filter(content -> content.state().phase().hasDocuments())
            .isPresent();
  }

  /** Returns those of such moves that their sources have not ended. */
  List<MoveInfo> listMovesToReclaim() {
    return map.getMoves().stream()
        .filter(this::isSourceOnlyCompleteCopy)
        .filter(
            move -> {
              PartitionState state =
                  findContent(move.source(), move.partition()).orElseThrow().state();
              return state.epoch() == move.id() && state.phase() != PartitionPhase.ACTIVE;
            })
        .toList();
  }

  /**
   * Returns the active copies beside that of the map's owner. A reopened shard has one if a
   * recovery continued from a map and a source that both lacked the move.
   */
  List<Copy> listSecondOwners() {
    List<Copy> secondOwners = new ArrayList<>();
    groupCopiesByPartition()
        .forEach(
            (partition, copies) -> {
              ShardId owner = map.getRouting(indexId).findShard(partition);
              List<Copy> active =
                  copies.stream()
                      .filter(copy -> !copy.isSuspended())
                      .filter(
                          copy ->
                              copy.getPhase() == PartitionPhase.ACTIVE
                                  || copy.getState().lacksImportedDocuments())
                      .toList();
              boolean mayBeMoving =
                  copies.stream()
                      .anyMatch(
                          copy ->
                              isInLaterMove(copy) || map.findMove(copy.getState().epoch()) != null);
              if (!mayBeMoving
                  && active.stream()
                      .anyMatch(
                          copy ->
                              copy.shardId().equals(owner)
                                  && copy.getPhase() == PartitionPhase.ACTIVE)) {
                active.stream()
                    .filter(copy -> !copy.shardId().equals(owner))
                    .forEach(secondOwners::add);
              }
            });
    return secondOwners;
  }

  /**
   * Returns the commands for the lost shard {@code target} that keep a reopened source from
   * dropping a partition in favour of an import without its files.
   */
  List<ShardCommand> planImportCommands(ShardId target) {
    List<ShardCommand> commands = new ArrayList<>();
    for (MoveInfo move : map.getMoves()) {
      if (move.target().equals(target) && hasNoCopy(move.source())) {
        findContent(target, move.partition())
            .filter(content -> !content.isComplete())
            .map(PartitionContent::state)
            .ifPresent(
                state -> {
                  if (state.isInPhase(PartitionPhase.IMPORTING, move.id())) {
                    commands.add(new ShardCommand.Abort(ShardRepair.getMoveId(move)));
                  } else if (state.isInPhase(PartitionPhase.ACTIVE, move.id())) {
                    commands.add(new ShardCommand.HidePartition(ShardRepair.getMoveId(move)));
                  }
                });
      }
    }
    return commands;
  }

  /** Returns a move whose reopened source has yet to send the documents that its target lacks. */
  Optional<MoveInfo> findIncompleteImport() {
    return map.getMoves().stream()
        .filter(move -> contents.containsKey(move.source()))
        .filter(move -> lacksImportedDocuments(move.target(), move.partition()))
        .findFirst();
  }

  private boolean lacksImportedDocuments(ShardId shardId, PartitionId partition) {
    return findContent(shardId, partition)
        .filter(content -> content.state().lacksImportedDocuments())
        .isPresent();
  }

  /**
   * Returns the shards with a majority whose log lacks a partition that the repaired map gives
   * them, unless a shard without a copy may have it. Such a shard has lost a move in a recovery
   * during which the source was abandoned. Also returns the owners of hidden partitions.
   */
  Set<ShardId> findIncompleteOwners() {
    boolean hasEveryShard = lostShards.stream().noneMatch(this::hasNoCopy);
    SortedMap<PartitionId, List<Copy>> copies = groupCopiesByPartition();
    Set<ShardId> owners = new TreeSet<>();
    map.getRouting(indexId)
        .getPartitionsByShard()
        .forEach(
            (owner, partitions) -> {
              for (PartitionId partition : partitions) {
                if (hasMajority(owner)
                    && (hasEveryShard || lacksImportedDocuments(owner, partition))
                    && copies.getOrDefault(partition, List.of()).stream()
                        .noneMatch(
                            copy ->
                                isInLaterMove(copy)
                                    || (copy.shardId().equals(owner)
                                        && OWNER_PHASES.contains(copy.getPhase())))) {
                  owners.add(owner);
                }
              }
            });
    return owners;
  }

  /** Returns whether each partition of the map has a copy with its files. */
  boolean hasEveryPartition() {
    SortedMap<PartitionId, List<Copy>> copies = groupCopiesByPartition();
    return map.getRouting(indexId).getPartitionsByShard().values().stream()
        .flatMap(List::stream)
        .allMatch(
            partition ->
                copies.getOrDefault(partition, List.of()).stream()
                    .anyMatch(
                        copy -> copy.getPhase().hasDocuments() && copy.content().isComplete()));
  }

  /** Returns whether a coordinator has begun to write, which shows that the index has opened. */
  boolean hasWriteSession() {
    return contents.values().stream().anyMatch(ShardContent::hasWriteSession);
  }

  IndexSchema getNewestSchema() {
    return Stream.concat(
            Stream.of(map.getNewestDefinition(indexId).schema()),
            contents.values().stream().map(ShardContent::schema))
        .max(Comparator.comparingLong(IndexSchema::epoch))
        .orElseThrow();
  }

  /** Returns whether every copy of a shard is lost. */
  boolean hasNoCopy(ShardId shardId) {
    return lostShards.contains(shardId) && !contents.containsKey(shardId);
  }

  /** Returns whether a shard has no copy, but files on a member that may become readable. */
  boolean mayReopen(ShardId shardId) {
    return hasNoCopy(shardId) && hasRemainingHost(map, shardId);
  }

  static boolean hasRemainingHost(ClusterMap map, ShardId shardId) {
    ShardInfo shard = map.findShard(shardId);
    return shard != null && !map.getExpelledNodes().containsAll(shard.membership().getHosts());
  }

  boolean hasMajority(ShardId shardId) {
    return contents.containsKey(shardId) && !lostShards.contains(shardId);
  }

  /**
   * Returns a check for each copy that may share ids with a later partition, either on the
   * suspended shards or on the others.
   */
  List<DuplicateCheck> listDuplicateChecks(boolean isSuspended) {
    Map<Integer, List<Copy>> copiesBySlot =
        groupCopiesByPartition().values().stream()
            .flatMap(List::stream)
            .filter(this::isRetained)
            .collect(
                Collectors.groupingBy(
                    copy -> copy.content().id().slot(), TreeMap::new, Collectors.toList()));

    List<DuplicateCheck> checks = new ArrayList<>();
    for (List<Copy> copies : copiesBySlot.values()) {
      for (Copy copy : copies) {
        List<PartitionCopy> laterCopies =
            copies.stream().filter(copy::mayShareIdsWith).map(this::locateCopy).toList();
        if (copy.isSuspended() == isSuspended && !laterCopies.isEmpty()) {
          checks.add(new DuplicateCheck(locateCopy(copy), laterCopies, List.copyOf(lostShards)));
        }
      }
    }
    return checks;
  }

  /** Returns whether the map gives the partition to the copy's shard, or is moving it there. */
  private boolean isRetained(Copy copy) {
    return copy.getPhase().hasDocuments()
        && (!copy.isSuspended()
            || copy.shardId().equals(map.getRouting(indexId).findShard(copy.content().id()))
            || map.findMove(copy.getState().epoch()) != null);
  }

  private Optional<PartitionContent> findContent(ShardId shardId, PartitionId partition) {
    return Stream.ofNullable(contents.get(shardId))
        .flatMap(shard -> shard.partitions().stream())
        .filter(content -> content.id().equals(partition))
        .findFirst();
  }

  private PartitionCopy locateCopy(Copy copy) {
    return new PartitionCopy(copy.content().id(), locateShard.apply(map.getShard(copy.shardId())));
  }

  /**
   * Returns whether a shard without a copy is kept, and may be reopened. It then owns a partition,
   * or receives one from a source that cannot reclaim it.
   */
  static boolean isShardKept(ClusterMap map, ShardId shardId) {
    return map.getRouting(map.getShard(shardId).indexId())
            .getPartitionsByShard()
            .containsKey(shardId)
        || map.getMoves().stream()
            .anyMatch(move -> move.target().equals(shardId) && map.isShardAbandoned(move.source()));
  }

  /**
   * Returns whether the target of {@code move} never serves again (I10). The change that abandons a
   * shard also records the moves into it that are complete.
   */
  static boolean canReclaim(ClusterMap map, MoveInfo move) {
    return map.isShardAbandoned(move.target()) && !isShardKept(map, move.target());
  }
}
