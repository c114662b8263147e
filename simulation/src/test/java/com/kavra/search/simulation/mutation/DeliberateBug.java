package com.kavra.search.simulation.mutation;

import java.util.List;

/** Bugs that the checkers must catch, as edits of the shipping sources. Whitespace is ignored. */
enum DeliberateBug {
  ACKNOWLEDGE_BEFORE_QUORUM_APPLIED(
      new Edit(
          "replication.group.leader.GroupLeader",
          "pendingAppends.acknowledge(quorumAppliedIndex,",
          "pendingAppends.acknowledge(appliedLog.getIndex(),")),
  SKIP_THE_READ_BARRIER(
      new Edit(
          "replication.group.GroupReplica",
          "return barrier.await();",
          "return CompletableFuture.completedFuture(null);")),
  ANSWER_BARRIERS_BEFORE_RECOVERY(
      new Edit("replication.group.GroupReplica", "return state.isRecovered() &&", "return")),
  JOIN_A_BARRIER_ROUND_THAT_WAS_SENT(
      new Edit(
          "replication.group.barrier.LeaderlessBarrier",
          "unsentWaiterCount++;",
          "if (!rounds.isEmpty()) { return rounds.getLast().getFuture(); }")),
  USE_A_BARRIER_FROM_BEFORE_THE_SEARCH(
      new Edit(
          "cluster.search.serving.BarrierTracker",
          "ReadMessages.isIdInRange(entry.requestId, planningId, requestId)",
          "planningId != requestId")),
  VOTE_FOR_A_SHORTER_LOG(
      new Edit(
          "replication.raft.RaftMember",
          "position.compareTo(getLastPosition()) >= 0",
          "position.term() >= getLastPosition().term()")),
  ACTIVATE_BEFORE_THE_FENCE_IS_QUORUM_APPLIED(
      new Edit(
          "cluster.move.MoveDriver",
          "continueAfterStep(sourceSteps.submitStep(new ShardCommand.Fence(move)),",
          "sourceSteps.submitStep(new ShardCommand.Fence(move)); continueAfter("
              + "CompletableFuture.completedFuture(new CommandResult.SourceState(MovePhase.CUTTING_OVER)),")),
  RECLAIM_WITHOUT_THE_TARGETS_ABORT(
      new Edit(
          "cluster.move.MoveDriver",
          "sendToTarget(new ShardCommand.InspectImport(",
          "if (outgoing.isAbortRequested()) { finishMove(new ShardCommand.Reclaim(move)); return; }"
              + " sendToTarget(new ShardCommand.InspectImport(")),
  FORGET_THE_SEAL_IN_A_MOVE(
      new Edit(
          "cluster.shard.state.MoveApplier", ".withNextGeneration(request.nextGeneration())", "")),
  LOSE_WRITES_MADE_DURING_THE_COPY(
      new Edit(
          "cluster.shard.state.MoveApplier",
          "engine.putDocumentState(partition, document, version);",
          "")),
  DROP_RETRY_STATE_IN_A_CHECKPOINT(
      new Edit(
          "cluster.shard.state.SessionTable",
          "table.sessions.put(sessionId, session);",
          "session.resultsBySequenceNumber.clear(); table.sessions.put(sessionId, session);")),
  REPORT_AN_UNKNOWN_OUTCOME_AS_REFUSED(
      new Edit(
          "cluster.write.ShardChannel",
          "ErrorType.WRITE_OUTCOME_UNKNOWN.createException(",
          "ErrorType.UNAVAILABLE.createException(")),
  WRITE_NEW_IDS_TO_A_SEALED_PARTITION(
      new Edit(
          "cluster.shard.state.WriteApplier",
          "while (state.isSealed() &&",
          "while (state.isSealed() && writes.operations.size() == 1 &&")),
  SEARCH_A_FENCED_PARTITION(
      new Edit(
          "cluster.search.serving.CoverResolver",
          "state.isInPhase(PartitionPhase.FENCED, target.computeFenceEpoch(index))",
          "state.phase() == PartitionPhase.FENCED")),
  IGNORE_A_GENERATION_THAT_THE_MAP_LACKS(
      new Edit(
          "cluster.search.serving.CoverResolver",
          "state.isSealed() && partition.generation() >= newestGeneration",
          "false")),
  TRUST_A_TRUNCATED_RESULT(
      new Edit(
          "cluster.search.query.PartialResult",
          "return endsBefore(request, findLastHit(request, merged));",
          "return false;")),
  FORGET_THAT_A_THRESHOLD_TRUNCATES(
      new Edit(
          "cluster.search.query.PartialResult", ": null, scope.threshold());", ": null, null);"),
      new Edit(
          "engine.search.ShardLimits",
          "THRESHOLD_FAILURE_PROBABILITY = 0.005",
          "THRESHOLD_FAILURE_PROBABILITY = 0.5")),

  REPLACE_A_DAMAGED_LOG_WITH_AN_EMPTY_ONE(
      new Edit(
          "cluster.membership.ReplicaReconciler",
          "() -> directory.prepareGroupDirectory(groupId, isNew)",
          "() -> { if (replica.needsReplacement) { host.getDurableIndexes().removeIndex(groupId); directory.deleteGroup(groupId); } directory.prepareGroupDirectory(groupId, true); }")),
  REPORT_GREEN_WITHOUT_A_COPY(
      new Edit(
          "cluster.controller.StatusBuilder",
          "new HealthSummary(health, unavailableShards,",
          "new HealthSummary(Health.GREEN, unavailableShards,")),
  COMPARE_REPLICAS_AT_DIFFERENT_ENTRIES(
      new Edit(
          "cluster.shard.state.ComparisonApplier",
          "== comparisonId ? digest.future() : null",
          "== comparisonId ? engine.computeDigest() : null")),
  LET_A_ROLLED_BACK_DISK_VOTE(Edit.SKIP_DISK_EPOCH_CHECK),
  LET_AN_EMPTIED_DISK_VOTE(
      Edit.SKIP_DISK_EPOCH_CHECK,
      new Edit(
          "cluster.membership.DataDirectory",
          "NodeId.generate(random)",
          "isEmpty(root) ? new NodeId(node.name().hashCode()) : NodeId.generate(random)"));

  /**
   * Replaces the only occurrence of {@code original}.
   *
   * @param className below {@code com.kavra.search}; its first part is the module
   */
  record Edit(String className, String original, String replacement) {
    static final Edit SKIP_DISK_EPOCH_CHECK =
        new Edit(
            "cluster.membership.DiskEpochMonitor",
            "DiskEpoch remembered = acknowledgement.rememberedEpoch();",
            "DiskEpoch remembered = history.getCurrentEpoch();");
  }

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Edit> edits;

  DeliberateBug(Edit... edits) {
    this.edits = List.of(edits);
  }

  List<Edit> getEdits() {
    return edits;
  }
}
