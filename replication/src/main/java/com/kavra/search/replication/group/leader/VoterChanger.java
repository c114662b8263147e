package com.kavra.search.replication.group.leader;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.RefusedException.Reason;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupRecord;
import com.kavra.search.replication.group.state.VoterState;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drives one leader's term towards a set of voters. Each step is derived from the applied state, so
 * a new leader resumes where the last one stopped:
 *
 * <ol>
 *   <li>Remove each superseded node from the log. Beside a new node it would raise the majority, so
 *       that the loss of the new node would stop the group.
 *   <li>Add each new node to the log, which first lets it catch up.
 *   <li>Append {@link GroupRecord.Voters}, once every new node has applied its own addition, and a
 *       majority of the new voters everything that preceded the request.
 *   <li>Append {@link GroupRecord.VotersConfirmed}, once that is quorum-applied under the old
 *       voters.
 *   <li>Remove each old node from the log. A leader that is to go hands over its leadership first.
 * </ol>
 *
 * The first record with a given change number decides that change, so a delayed request cannot add
 * a node again after its replica was deleted. With no undecided request, the target is the current
 * voters, which undoes an abandoned first step.
 *
 * <p>Confined to the group's executor.
 */
final class VoterChanger {
  /** How long a new leader waits for the request to be repeated before it undoes an addition. */
  private static final long ROLLBACK_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long CATCH_UP_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** {@code startIndex} is the leader's applied index when the request arrived. */
  private record Request(
      long changeNumber,
      List<NodeId> voters,
      long startIndex,
      CompletableFuture<List<NodeId>> future) {}

  private final GroupContext context;
  private final ReplicatedLog log;
  private final long term;
  private final AcknowledgementTracker tracker;
  private final Runnable stepListener;
  private @Nullable Request request;
  private long rollbackNanos;
  private long lastProgressNanos;

  /** Set while a record is on its way, to the voter state that it will replace. */
  private @Nullable VoterState awaitedVoterState;

  /** Set while a change of the log's voters is on its way, to the configuration it will replace. */
  private long awaitedLogVotersIndex = -1;

  private boolean isLogBusy;

  /** {@code stepListener} is told when a step has finished and {@link #advance} is due. */
  VoterChanger(
      GroupContext context,
      ReplicatedLog log,
      long term,
      AcknowledgementTracker tracker,
      Runnable stepListener) {
    this.stepListener = stepListener;
    this.context = context;
    this.log = log;
    this.term = term;
    this.tracker = tracker;
    this.rollbackNanos = context.getMonotonicNanos() + ROLLBACK_DELAY_NANOS;
  }

  /** Sets the target, which replaces that of an earlier request. */
  CompletableFuture<List<NodeId>> requestVoters(
      long changeNumber, List<NodeId> target, AppliedLog applied) {
    VoterState voters = applied.getVoters();
    if (target.isEmpty() || Set.copyOf(target).size() != target.size()) {
      throw new RefusedException(
          Reason.INVALID, null, "voters must be distinct and not empty, got " + target);
    }
    if (changeNumber
        < Math.max(voters.changeNumber(), request == null ? 0 : request.changeNumber)) {
      throw new RefusedException(Reason.INVALID, null, "voter change " + changeNumber + " is over");
    }
    if (request != null
        && request.changeNumber == changeNumber
        && VoterState.haveSameNodes(request.voters, target)) {
      return request.future.copy();
    }
    if (isLogBusy && findMissingVoter(target, applied).isEmpty()) {
      log.abandonJoiner();
    }
    failRequest(new OutcomeUnknownException("replaced by a request for voters " + target));
    CompletableFuture<List<NodeId>> future = new CompletableFuture<>();
    request = new Request(changeNumber, List.copyOf(target), applied.getIndex(), future);
    lastProgressNanos = context.getMonotonicNanos();
    return future.copy();
  }

  void failRequest(Throwable cause) {
    Request failed = request;
    request = null;
    if (failed != null) {
      failed.future.completeExceptionally(cause);
    }
  }

  /** Takes the next step, if any is due. A refused step is retried by a later call. */
  void advance(AppliedLog applied, long quorumAppliedIndex) {
    VoterState voters = applied.getVoters();
    if (voters.equals(awaitedVoterState)) {
      return;
    }
    if (!voters.isKnown()) {
      appendRecord(new GroupRecord.Voters(0, applied.getLogVoters()), voters);
    } else if (!voters.isConfirmed()) {
      if (quorumAppliedIndex >= voters.index()) {
        appendRecord(new GroupRecord.VotersConfirmed(voters.index()), voters);
      }
    } else if (!isLogBusy && applied.getLogVotersIndex() != awaitedLogVotersIndex) {
      changeNextVoter(applied);
    }
  }

  private void changeNextVoter(AppliedLog applied) {
    List<NodeId> logVoters = applied.getLogVoters();
    List<NodeId> current = applied.getVoters().current();
    Request undecided =
        request != null && request.changeNumber > applied.getVoters().changeNumber()
            ? request
            : null;
    List<NodeId> target = undecided == null ? current : undecided.voters;
    Optional<NodeId> obsolete =
        logVoters.stream()
            .filter(node -> !target.contains(node) && !current.contains(node))
            .filter(node -> request != null || isRemovalDue(node, applied.getVoters()))
            .min(Comparator.comparing(context.getLocalNode()::equals))
            .or(
                () ->
                    logVoters.stream()
                        .filter(node -> !target.contains(node) && isSuperseded(node))
                        .findFirst());
    Optional<NodeId> missing = findMissingVoter(target, applied);
    if (obsolete.isPresent() && obsolete.get().equals(context.getLocalNode())) {
      transferLeadership(current);
    } else if (obsolete.isPresent()) {
      changeLogVoters(logVoters.stream().filter(n -> !n.equals(obsolete.get())).toList(), applied);
    } else if (missing.isPresent()) {
      List<NodeId> extended = new ArrayList<>(logVoters);
      extended.add(missing.get());
      changeLogVoters(extended, applied);
    } else if (undecided != null) {
      recordVotersWhenCaughtUp(undecided, applied);
    } else if (request != null) {
      CompletableFuture<List<NodeId>> future = request.future;
      request = null;
      future.complete(current);
    }
  }

  /** Returns a node of {@code target} to add to the log. A superseded voter is not added back. */
  private Optional<NodeId> findMissingVoter(List<NodeId> target, AppliedLog applied) {
    return target.stream()
        .filter(node -> !applied.getLogVoters().contains(node))
        .filter(node -> !(applied.getVoters().current().contains(node) && isSuperseded(node)))
        .findFirst();
  }

  private boolean isSuperseded(NodeId node) {
    return context.isSuperseded().test(node) && !node.equals(context.getLocalNode());
  }

  private boolean isRemovalDue(NodeId node, VoterState voters) {
    return voters.previous().contains(node) || context.getMonotonicNanos() - rollbackNanos >= 0;
  }

  private void recordVotersWhenCaughtUp(Request undecided, AppliedLog applied) {
    List<NodeId> laggingNodes =
        undecided.voters.stream()
            .filter(node -> !applied.getVoters().current().contains(node))
            .filter(node -> !node.equals(context.getLocalNode()))
            .filter(node -> tracker.getReportedIndex(node) < applied.getLogVotersIndex())
            .toList();
    long nowNanos = context.getMonotonicNanos();
    if (laggingNodes.isEmpty()) {
      if (hasCurrentMajority(undecided)) {
        appendRecord(
            new GroupRecord.Voters(undecided.changeNumber, undecided.voters), applied.getVoters());
      }
    } else if (laggingNodes.stream().allMatch(node -> tracker.getReportedIndex(node) >= 0)) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > CATCH_UP_TIMEOUT_NANOS) {
      // The rollback starts before the caller can repeat its request.

      request = null;
      rollbackNanos = nowNanos;
      changeNextVoter(applied);
      undecided.future.completeExceptionally(
          new OutcomeUnknownException("new voters " + laggingNodes + " do not report progress"));
    }
  }

  /** Without such a majority the group would stop, and could not undo the change. */
  private boolean hasCurrentMajority(Request undecided) {
    return undecided.voters.stream()
            .filter(
                node ->
                    node.equals(context.getLocalNode())
                        || tracker.getReportedIndex(node) >= undecided.startIndex)
            .count()
        > undecided.voters.size() / 2;
  }

  private void transferLeadership(List<NodeId> voters) {
    List<NodeId> candidates = tracker.sortByProgress(voters.stream());
    awaitLogOperation(log.resignLeadership(candidates));
    failRequest(
        new RefusedException(
            Reason.NOT_LEADER, candidates.getFirst(), "the leader is no longer a voter"));
  }

  private void changeLogVoters(List<NodeId> logVoters, AppliedLog applied) {
    awaitedLogVotersIndex = applied.getLogVotersIndex();
    awaitLogOperation(log.changeVoters(logVoters));
  }

  private void awaitLogOperation(CompletableFuture<Void> operation) {
    isLogBusy = true;
    operation.whenCompleteAsync(
        (_, failure) -> {
          isLogBusy = false;
          lastProgressNanos = context.getMonotonicNanos();
          if (failure != null) {
            awaitedLogVotersIndex = -1;
            failRequest(KavraException.unwrap(failure));
          } else {
            stepListener.run();
          }
        },
        context.executor());
  }

  private void appendRecord(GroupRecord record, VoterState replacedState) {
    try {
      log.append(term, record.encode());
      awaitedVoterState = replacedState;
    } catch (RefusedException e) {
      failRequest(e);
    }
  }
}
