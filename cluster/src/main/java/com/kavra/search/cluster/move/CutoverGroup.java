package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Lets the imported moves from one source to one target warm up, fence and activate together, so
 * that searches see one cutover. It only delays steps, and each move stays valid by itself. A move
 * that fails or aborts leaves the group, so none waits for a move that makes no progress. Confined
 * to the source's writer thread. See journal/batched-moves.md.
 *
 * <pre>
 * IMPORTED -> CATCHING_UP <-> AWAITING_FENCE -> FENCED -> AWAITING_ACTIVATION
 * </pre>
 *
 * The warm-up starts when no member is {@code IMPORTED}. Changes continue to stream beside it, so
 * that the target has run their code, and has few left to apply.
 */
final class CutoverGroup {
  /** So few changes are sent after the fence without another round. */
  private static final int MAX_FENCED_CHANGE_COUNT = 64;

  /** A round that leaves this share of the changes is the last. */
  private static final double MAX_REMAINING_SHARE = 0.75;

  /** The time between two rounds of changes while the fence is delayed. */
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

  enum Stage {
    IMPORTED,
    CATCHING_UP,
    AWAITING_FENCE,
    FENCED,
    AWAITING_ACTIVATION
  }

  private final SerialExecutor executor;
  private final BooleanSupplier isFenceDelayed;
  private final Function<List<MoveDriver>, CompletableFuture<Void>> warmUp;
  private final Map<MoveDriver, Stage> stagesByMember = new HashMap<>();

  /** The members of each stage in order of arrival, with what those that wait are waiting for. */
  private final Map<Stage, Map<MoveDriver, CompletableFuture<Boolean>>> membersByStage =
      new EnumMap<>(Stage.class);

  /** The moves that have asked for a warm-up which has not started. */
  private final Set<MoveDriver> coldMoves = new LinkedHashSet<>();

  private int runningWarmUpCount;
  private long previousPendingCount = Long.MAX_VALUE;
  private boolean isCheckScheduled;
  private boolean isRoundScheduled;

  /**
   * {@code warmUp} prepares the target for the searches of some members, and never fails. No member
   * is fenced while {@code isFenceDelayed}.
   */
  CutoverGroup(
      SerialExecutor executor,
      Function<List<MoveDriver>, CompletableFuture<Void>> warmUp,
      BooleanSupplier isFenceDelayed) {
    this.isFenceDelayed = isFenceDelayed;
    this.executor = executor;
    this.warmUp = warmUp;
    Arrays.stream(Stage.values()).forEach(it -> membersByStage.put(it, new LinkedHashMap<>()));
  }

  /** Adds {@code member}, or records its progress. {@code stage} is not one that waits. */
  void setStage(MoveDriver member, Stage stage) {
    if (!stagesByMember.containsKey(member)) {
      previousPendingCount = Long.MAX_VALUE;
    }
    var _ = enterStage(member, stage);
  }

  void removeMember(MoveDriver member) {
    Stage stage = stagesByMember.remove(member);
    if (stage != null) {
      getMembers(stage).remove(member);
      scheduleCheck();
    }
  }

  /** No member is fenced before the warm-up for {@code member} has ended. */
  void requestWarmUp(MoveDriver member) {
    coldMoves.add(member);
    scheduleCheck();
  }

  boolean isWarmingUp() {
    return runningWarmUpCount > 0 || !coldMoves.isEmpty();
  }

  /** Returns whether the source's writes must wait, so that the target can catch up. */
  boolean shouldDelayWrites() {
    return !isWarmingUp()
        && Iterables.any(getMembers(Stage.CATCHING_UP).keySet(), MoveDriver::shouldDelayWrites);
  }

  /**
   * Completes with false if the member should first send its pending changes, and then wait again.
   */
  CompletableFuture<Boolean> awaitFence(MoveDriver member) {
    return enterStage(member, Stage.AWAITING_FENCE);
  }

  /** The member has left the group when the result completes. */
  CompletableFuture<Boolean> awaitActivation(MoveDriver member) {
    return enterStage(member, Stage.AWAITING_ACTIVATION);
  }

  /** Returns how many members are sending changes. */
  int countSendingMembers() {
    return getMembers(Stage.CATCHING_UP).size() + getMembers(Stage.FENCED).size();
  }

  private CompletableFuture<Boolean> enterStage(MoveDriver member, Stage stage) {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    removeMember(member);
    stagesByMember.put(member, stage);
    getMembers(stage).put(member, release);
    scheduleCheck();
    return release;
  }

  /** The check follows the other members' steps, which one log entry has answered together. */
  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      executor.execute(
          () -> {
            isCheckScheduled = false;
            releaseMembers();
          });
    }
  }

  private void releaseMembers() {
    if (isEmpty(Stage.IMPORTED) && !coldMoves.isEmpty()) {
      startWarmUp();
    }
    if (isEmpty(Stage.IMPORTED) && isEmpty(Stage.CATCHING_UP) && !isEmpty(Stage.AWAITING_FENCE)) {
      if (mustDelayFence()) {
        scheduleRound();
      } else {
        fenceOrRepeat();
      }
    }
    if (isEmpty(Stage.FENCED)) {
      copyMembers(Stage.AWAITING_ACTIVATION)
          .forEach(
              (member, release) -> {
                removeMember(member);
                release.complete(true);
              });
    }
  }

  private void startWarmUp() {
    List<MoveDriver> moves = List.copyOf(coldMoves);
    coldMoves.clear();
    runningWarmUpCount++;
    var _ =
        CompletableFuture.completedFuture(moves)
            .thenCompose(warmUp)
            .whenCompleteAsync(
                (_, _) -> {
                  runningWarmUpCount--;
                  previousPendingCount = Long.MAX_VALUE;
                  scheduleCheck();
                },
                executor);
  }

  private boolean mustDelayFence() {
    return isWarmingUp() || isFenceDelayed.getAsBoolean();
  }

  private void scheduleRound() {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      executor.schedule(
          ROUND_INTERVAL,
          () -> {
            isRoundScheduled = false;
            if (mustDelayFence()) {
              releaseFromFence(/* isLastRound= */ false);
            }
            scheduleCheck();
          });
    }
  }

  /** The changes that arrived while members waited for each other would lengthen the fence. */
  private void fenceOrRepeat() {
    long pendingCount =
        getMembers(Stage.AWAITING_FENCE).keySet().stream()
            .mapToLong(MoveDriver::countPendingChanges)
            .sum();
    boolean isLastRound =
        pendingCount <= MAX_FENCED_CHANGE_COUNT
            || (double) pendingCount >= MAX_REMAINING_SHARE * (double) previousPendingCount;
    previousPendingCount = pendingCount;
    releaseFromFence(isLastRound);
  }

  private void releaseFromFence(boolean isLastRound) {
    copyMembers(Stage.AWAITING_FENCE)
        .forEach(
            (member, release) -> {
              if (isLastRound || member.countPendingChanges() > 0) {
                setStage(member, isLastRound ? Stage.FENCED : Stage.CATCHING_UP);
                release.complete(isLastRound);
              }
            });
  }

  private boolean isEmpty(Stage stage) {
    return getMembers(stage).isEmpty();
  }

  private Map<MoveDriver, CompletableFuture<Boolean>> copyMembers(Stage stage) {
    return new LinkedHashMap<>(getMembers(stage));
  }

  private Map<MoveDriver, CompletableFuture<Boolean>> getMembers(Stage stage) {
    return requireNonNull(membersByStage.get(stage));
  }
}
