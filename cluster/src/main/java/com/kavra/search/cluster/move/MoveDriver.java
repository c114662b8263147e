package com.kavra.search.cluster.move;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.shard.LeaderDirectory.Leader;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.CommandResult.TargetState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.state.OutgoingMove;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.ReplicatedGroup;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one move for as long as this replica leads the source in one term.
 *
 * <p>Each step is chosen from the last quorum-applied answer of the target's log, so the driver has
 * no durable state, and after any failure it starts again by asking the target:
 *
 * <pre>
 * target's answer        next step
 * ACTIVATED              source: Drop
 * ABORTED                source: Reclaim
 * INCOMPLETE             target: ApplyChanges until it has every id, then source: Drop
 * any, abort requested   target: Abort
 * NOT_STARTED            export, download, then target: Import
 * IMPORTING              warm-up, target: ApplyChanges until the rest fits one batch,
 *                        then source: Fence, then target: the rest, and Activate
 * </pre>
 *
 * Moves to one target share their export ({@link MoveCopy}), their log entries ({@link
 * StepBatcher}) and their cutover ({@link CutoverGroup}).
 *
 * <p>A deposed leader's driver is harmless: it reads only committed state, and both logs refuse a
 * step that no longer fits (I10). Confined to the source's writer thread.
 */
final class MoveDriver {
  private static final Logger LOG = LoggerFactory.getLogger(MoveDriver.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /**
   * A larger batch, which is a single document, is sent in parts of this size. The largest schema
   * leaves 2 MiB of a log entry.
   */
  private static final int MAX_PART_BYTES = 1536 << 10;

  /** Leaves room for the header of the log entry. */
  private static final int MAX_ACTIVATION_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES - 1024;

  /** So many documents may be sent after the fence, if they never fit one batch. */
  private static final int SMALL_BACKLOG_DOCUMENT_COUNT = 8;

  /** A fenced partition waits this many retry delays for the schema that its target has. */
  private static final int MAX_SCHEMA_WAIT_COUNT = 10;

  private final ShardReplica source;
  private final MoveContext context;
  private final StepBatcher sourceSteps;
  private final TargetChannel channel;
  private final MoveCopy copy;
  private final OutgoingMove outgoing;
  private final MoveId move;
  private final ShardLocation target;
  private final long term;

  private final LateFieldCheck lateFieldCheck;

  private final ChangeCollector collector;
  private CatchUpControl catchUp = new CatchUpControl();
  private @Nullable String catchUpFailure;
  private ShardLocation lastTargetVoters;
  private int smallBacklogCount;
  private int schemaWaitCount;

  private long targetSequenceNumber;
  private long fenceStartNanos;
  private boolean hasTargetAnswered;
  private boolean isImportSent;
  private boolean isImported;
  private boolean hasRequestedWarmUp;
  private boolean wasCaughtUp;
  private boolean isFenceQuorumApplied;
  private boolean mayActivate;
  private boolean isStopped;

  MoveDriver(
      ShardReplica source,
      MoveContext context,
      ExportBatcher batcher,
      StepBatcher sourceSteps,
      TargetChannel channel,
      OutgoingMove outgoing,
      long term) {
    this.source = source;
    this.context = context;
    this.sourceSteps = sourceSteps;
    this.channel = channel;
    this.outgoing = outgoing;
    this.move = outgoing.getId();
    this.term = term;
    target = channel.target;
    copy = new MoveCopy(this, source, batcher, outgoing);
    lastTargetVoters = target;
    collector = new ChangeCollector(source.getStateMachine(), outgoing);
    lateFieldCheck = new LateFieldCheck(source.getStateMachine(), outgoing);
  }

  void start() {
    channel.cutover.removeMember(this);
    inspectTarget();
  }

  /** The other moves of the export must wait for this one, which is probably imported too. */
  void restartAfterSharedExport() {
    channel.cutover.setStage(this, CutoverGroup.Stage.IMPORTED);
    inspectTarget();
  }

  private void inspectTarget() {
    collector.closeIdCursor();
    mayActivate = false;
    wasCaughtUp = false;
    smallBacklogCount = 0;
    boolean supersedesExports =
        !hasTargetAnswered && getMetadata().getFeatureVersion().isAtLeast(FeatureVersion.V5);
    sendToTarget(new ShardCommand.InspectImport(move, supersedesExports ? term : 0));
  }

  void stop() {
    isStopped = true;
    collector.closeIdCursor();
    copy.discardExport();
    channel.cutover.removeMember(this);
  }

  /** Call after each change of the log. */
  void checkAbort() {
    copy.checkAbort();
  }

  PartitionId getPartition() {
    return move.partition();
  }

  long getTerm() {
    return term;
  }

  TargetChannel getChannel() {
    return channel;
  }

  long getCopiedBytes() {
    return copy.getCopiedBytes();
  }

  long countPendingChanges() {
    return outgoing.countChangedIds(targetSequenceNumber);
  }

  /** Records that an export has the partition as it is now. */
  void recordExport() {
    targetSequenceNumber = getEngine().getNextSequenceNumber(move.partition());
  }

  /** Returns whether the move is unfinished, and this replica still leads in the driver's term. */
  boolean isCurrent() {
    GroupStatus status = source.getGroup().getStatus();
    return !isStopped
        && !source.isClosed()
        && status.isLeader()
        && status.term() == term
        && outgoing.equals(getMetadata().findOutgoingMove(move.partition()));
  }

  /** Returns whether the source's writes must wait, so that the target can catch up. */
  boolean shouldDelayWrites() {
    return !isFenceQuorumApplied
        && catchUp.shouldDelayWrites(
            getEngine().getNextSequenceNumber(move.partition()),
            source.getWriterExecutor().getMonotonicNanos());
  }

  /** Returns the target with the voters that its leader last reported. */
  ShardLocation getTargetVoters() {
    Leader leader = context.shardClient().getLeaderDirectory().findCachedLeader(target.shardId());
    if (leader != null) {
      lastTargetVoters = new ShardLocation(target.shardId(), leader.voters());
    }
    return lastTargetVoters;
  }

  /** Adds this driver's progress to {@code loggedPhase}, the phase in the source's log. */
  MoveStatus getStatus(MovePhase loggedPhase) {
    long pendingChangeCount = countPendingChanges();
    if (loggedPhase == MovePhase.EXPORTING && !isImported) {
      MoveStatus status = copy.getStatus(pendingChangeCount);
      return status.phase() == MovePhase.COPYING && status.failure() == null
          ? status.withFailure(catchUpFailure)
          : status;
    }
    MovePhase phase = loggedPhase == MovePhase.EXPORTING ? MovePhase.CATCHING_UP : loggedPhase;
    return new MoveStatus(
        phase, getCopiedBytes(), getCopiedBytes(), pendingChangeCount, 0, catchUpFailure);
  }

  private void chooseStep(TargetState state) {
    hasTargetAnswered = true;
    updateStage(state);
    switch (state.phase()) {
      case ACTIVATED -> finishMove(new ShardCommand.Drop(move));
      case ABORTED -> finishMove(new ShardCommand.Reclaim(move));
      case INCOMPLETE -> findMissingDocuments(state);
      case NOT_STARTED -> {
        if (outgoing.isAbortRequested()) {
          source.scheduleWhileOpen(RETRY_DELAY, () -> sendToTarget(new ShardCommand.Abort(move)));
        } else {
          copy.continueCopy();
        }
      }
      case IMPORTING -> {
        if (!isImported) {
          catchUpFailure = null;
        }
        isImported = true;
        targetSequenceNumber = state.nextSequenceNumber();
        copy.discardExport();
        if (!hasRequestedWarmUp && !outgoing.isAbortRequested() && !isFenced()) {
          hasRequestedWarmUp = true;
          channel.cutover.requestWarmUp(this);
        }
        if (outgoing.isAbortRequested()) {
          sendToTarget(new ShardCommand.Abort(move));
        } else if (!lateFieldCheck.hasUncheckedChanges(state)) {
          sendChanges(state);
        } else if (lateFieldCheck.needsNewestEpoch(state)) {
          continueAfter(
              context
                  .shardClient()
                  .execute(
                      target, new ShardCommand.DescribeShard(), CommandResult.ShardContent.class),
              content -> checkStoredChanges(state, content.schema().epoch()));
        } else {
          checkStoredChanges(state, state.oldestSchemaEpoch());
        }
      }
    }
  }

  private void updateStage(TargetState state) {
    if (state.phase() != CommandResult.ImportPhase.IMPORTING
        || outgoing.isAbortRequested()
        || mayActivate) {
      channel.cutover.removeMember(this);
    } else if (isFenced()) {
      channel.cutover.setStage(this, CutoverGroup.Stage.FENCED);
    } else {
      channel.cutover.setStage(this, CutoverGroup.Stage.CATCHING_UP);
    }
  }

  /** The target's counter does not show its progress, so it is asked for each id. */
  private void findMissingDocuments(TargetState state) {
    isImported = true;
    List<String> ids = collector.listUnconfirmedIds();
    if (ids.isEmpty()) {
      finishMove(new ShardCommand.Drop(move));
      return;
    }
    continueAfter(
        context
            .shardClient()
            .execute(
                target,
                new ShardCommand.FindIds(move.partition(), ids),
                CommandResult.FoundIds.class),
        found -> {
          ChangeBatch changes =
              collector.collectMissingDocuments(state, found.ids(), getBatchBytes());
          if (changes.encodedStates().length > MAX_PART_BYTES) {
            sendPart(changes, changes.computeChecksum(), /* partIndex= */ 0);
          } else {
            sendToTarget(new ShardCommand.ApplyChanges(move, changes));
          }
        });
  }

  private void checkStoredChanges(TargetState state, long targetEpoch) {
    if (targetEpoch > getMetadata().getSchema().epoch()) {
      awaitSchema();
      return;
    }
    schemaWaitCount = 0;
    if (!lateFieldCheck.checkNextChanges(state)) {
      abortMove("a field was mapped after the write of a document that the target has analysed");
    } else if (lateFieldCheck.hasUncheckedChanges(state)) {
      continueAfter(
          CompletableFuture.completedFuture(state), _ -> checkStoredChanges(state, targetEpoch));
    } else {
      sendChanges(state);
    }
  }

  private void awaitSchema() {
    if (++schemaWaitCount > MAX_SCHEMA_WAIT_COUNT) {
      catchUpFailure = "the source lacks a schema change that the target has";
      if (isFenced()) {
        abortMove(catchUpFailure);
        return;
      }
    }
    source.scheduleWhileOpen(RETRY_DELAY, this::start);
  }

  private void sendChanges(TargetState state) {
    // The controller aborts such a move only after its next load report, which may be too late.
    if (!isFenced()
        && source.getStateMachine().getComparisons().getState().hasUnresolvedDivergence()) {
      abortMove("the copies of its source differ");
      return;
    }
    long endSequenceNumber = getEngine().getNextSequenceNumber(move.partition());
    checkState(
        state.nextSequenceNumber() <= endSequenceNumber,
        "the target has _seq_no %s, but this replica only %s",
        state.nextSequenceNumber(),
        endSequenceNumber);
    // Delaying writes does not help a target that refuses changes, or that is warming up.
    if (catchUpFailure == null && !channel.cutover.isWarmingUp()) {
      catchUp.recordAnswer(
          endSequenceNumber,
          state.nextSequenceNumber(),
          source.getWriterExecutor().getMonotonicNanos());
    }
    ChangeBatch changes = collector.collectChanges(state, endSequenceNumber, getBatchBytes());
    boolean isCaughtUp = changes.endSequenceNumber() == endSequenceNumber;
    if (!isFenceQuorumApplied
        && ((isCaughtUp && wasCaughtUp) || isFenced() || recordSmallBacklog(state))) {
      fenceWithGroup(state);
      return;
    }
    wasCaughtUp = isCaughtUp;
    // Parts need no disk reserve on the target, for which a fenced partition must not wait.
    // The activation carries no document, because LateFieldCheck must precede it.
    if (changes.encodedStates().length > MAX_PART_BYTES
        || (isFenceQuorumApplied
            && changes.encodedStates().length > 0
            && (isCaughtUp || catchUpFailure != null))) {
      sendPart(changes, changes.computeChecksum(), /* partIndex= */ 0);
    } else if (isCaughtUp && isFenceQuorumApplied && !mayActivate) {
      continueAfterStep(
          channel.cutover.awaitActivation(this),
          _ -> {
            mayActivate = true;
            chooseStep(state);
          });
    } else if (isCaughtUp && isFenceQuorumApplied) {
      activateTarget(
          new ShardCommand.Activate(
              move,
              changes,
              getPartitionState().nextGeneration(),
              source.getStateMachine().listEmptiedShardsForActivation(source.getShardId()),
              getMetadata().getJobs().exportJobs(move.partition()::equals)));
    } else {
      sendToTarget(new ShardCommand.ApplyChanges(move, changes));
    }
  }

  /** Tasks release their receipts only by writing, which the fence prevents. */
  private void activateTarget(ShardCommand.Activate command) {
    if (!command.hasReceipts()
        || ShardCommand.CODEC.encode(command).length <= MAX_ACTIVATION_BYTES) {
      sendToTarget(command);
      return;
    }
    abortMove("the receipts of running tasks exceed one log entry");
  }

  void abortMove(String reason) {
    LOG.warn("Aborting move {}, because {}", move, reason);
    continueAfterStep(sourceSteps.submitStep(new ShardCommand.RequestAbort(move)), _ -> start());
  }

  /** Sends the parts of {@code changes} from {@code partIndex} on, one at a time. */
  private void sendPart(ChangeBatch changes, int checksum, int partIndex) {
    byte[] states = changes.encodedStates();
    int partCount = Math.ceilDiv(states.length, MAX_PART_BYTES);
    int offset = partIndex * MAX_PART_BYTES;
    ChangeBatch part =
        new ChangeBatch(
            changes.firstSequenceNumber(),
            changes.endSequenceNumber(),
            Arrays.copyOfRange(states, offset, Math.min(states.length, offset + MAX_PART_BYTES)),
            partIndex + 1 == partCount ? changes.schema() : null);
    continueAfterStep(
        channel.steps.submitStep(
            new ShardCommand.ApplyChangePart(move, part, partIndex, partCount, checksum)),
        partIndex + 1 == partCount
            ? this::continueAfterChanges
            : _ -> sendPart(changes, checksum, partIndex + 1));
  }

  /** Returns whether a few documents keep changing faster than the target can store them. */
  private boolean recordSmallBacklog(TargetState state) {
    Iterable<?> pending = outgoing.getChangedIds(state.nextSequenceNumber());
    return Iterables.isEmpty(Iterables.skip(pending, SMALL_BACKLOG_DOCUMENT_COUNT))
        && ++smallBacklogCount > 2 * SMALL_BACKLOG_DOCUMENT_COUNT;
  }

  private int getBatchBytes() {
    return catchUp.getBatchBytes(channel.cutover.countSendingMembers());
  }

  private void fenceWithGroup(TargetState state) {
    if (isFenced()) {
      fencePartition(state);
      return;
    }
    // The changes that arrive during the wait must not delay writes.
    catchUp = new CatchUpControl();
    continueAfterStep(
        channel.cutover.awaitFence(this),
        isLastRound -> {
          if (isLastRound) {
            fencePartition(state);
          } else {
            wasCaughtUp = false;
            smallBacklogCount = 0;
            chooseStep(state);
          }
        });
  }

  /**
   * Appends the record even if an earlier leader has, because only the result proves it
   * quorum-applied.
   */
  private void fencePartition(TargetState state) {
    fenceStartNanos = source.getWriterExecutor().getMonotonicNanos();
    continueAfterStep(
        sourceSteps.submitStep(new ShardCommand.Fence(move)),
        result -> {
          isFenceQuorumApplied = result.phase() == MovePhase.CUTTING_OVER;
          chooseStep(state);
        });
  }

  private void finishMove(ShardCommand.SourceCommand lastStep) {
    if (isFenceQuorumApplied && channel.tryAcquireLogPermit()) {
      LOG.info(
          "Move {} from shard {} to shard {}: {} bytes copied, fenced for {} ms",
          move,
          source.getShardId(),
          target.shardId(),
          getCopiedBytes(),
          TimeUnit.NANOSECONDS.toMillis(
              source.getWriterExecutor().getMonotonicNanos() - fenceStartNanos));
    }
    continueAfterStep(sourceSteps.submitStep(lastStep), _ -> stop());
  }

  void sendToTarget(ShardCommand.TargetCommand command) {
    if (isCurrent()) {
      isImportSent |= command instanceof ShardCommand.Import;
      continueAfterStep(
          channel.steps.submitStep(command),
          command instanceof ShardCommand.ApplyChanges
              ? this::continueAfterChanges
              : this::chooseStep);
    }
  }

  private void continueAfterChanges(TargetState state) {
    catchUpFailure = null;
    chooseStep(state);
  }

  /** Runs {@code nextStep} on the writer thread, or starts again if either fails. */
  <T> void continueAfter(CompletableFuture<T> operation, Consumer<T> nextStep) {
    continueAfterStep(
        operation.thenApplyAsync(result -> result, source.getWriterExecutor()), nextStep);
  }

  /**
   * Like {@link #continueAfter}, for a {@code step} that succeeds in a later task of the writer
   * thread. The drivers of a batch then continue in that one task.
   */
  private <T> void continueAfterStep(CompletableFuture<T> step, Consumer<T> nextStep) {
    var _ =
        step.thenAccept(
                result -> {
                  if (isCurrent()) {
                    nextStep.accept(result);
                  }
                })
            .exceptionally(
                failure -> {
                  source.scheduleWhileOpen(Duration.ZERO, () -> logFailure(failure));
                  source.scheduleWhileOpen(RETRY_DELAY, () -> restartAfterFailure(failure));
                  return null;
                });
  }

  private void logFailure(Throwable failure) {
    if (channel.tryAcquireLogPermit()) {
      LOG.info(
          "Move {} from shard {} is retrying: {}",
          move,
          source.getShardId(),
          KavraException.unwrap(failure).toString());
    }
  }

  private void restartAfterFailure(Throwable failure) {
    if (isImported || isImportSent) {
      catchUpFailure = KavraException.unwrap(failure).getMessage();
    }
    copy.releaseAfterFailure();
    start();
  }

  private boolean isFenced() {
    return getPartitionState().phase() == PartitionPhase.FENCED;
  }

  private PartitionState getPartitionState() {
    return getMetadata().getPartitions().getState(move.partition());
  }

  private ShardMetadata getMetadata() {
    return source.getStateMachine().getMetadata();
  }

  private ShardEngine getEngine() {
    return source.getStateMachine().getEngine();
  }
}
