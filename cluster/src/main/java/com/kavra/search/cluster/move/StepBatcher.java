package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Combines the steps that the drivers of several moves take together into one log entry of one
 * shard. Steps of one kind are sent one entry at a time. Each kind has its own queue, because a
 * shard may refuse one and accept another. Confined to the source's writer thread, on which a step
 * also succeeds.
 */
final class StepBatcher {
  private static final int MAX_ENTRY_BYTES = 2 << 20;
  private static final int STEP_OVERHEAD_BYTES = 256;

  private record Step(
      ShardCommand command, int sizeBytes, CompletableFuture<CommandResult> result) {}

  private final Executor executor;
  private final Function<ShardCommand, CompletableFuture<CommandResult>> appendCommand;
  private final boolean isEnabled;

  /** Has a queue for each kind whose next entry is scheduled or in flight. */
  private final Map<Class<?>, Queue<Step>> queuesByKind = new HashMap<>();

  /** A lone step of a batch has its encoding too, because the first use of another is slow. */
  private boolean hasCombinedSteps;

  /** Unless it {@code isEnabled}, which needs feature version 6, each step is an entry. */
  StepBatcher(
      Executor executor,
      Function<ShardCommand, CompletableFuture<CommandResult>> appendCommand,
      boolean isEnabled) {
    this.executor = executor;
    this.appendCommand = appendCommand;
    this.isEnabled = isEnabled;
  }

  CompletableFuture<CommandResult.SourceState> submitStep(ShardCommand.SourceCommand command) {
    return enqueueStep(command).thenApply(CommandResult.SourceState.class::cast);
  }

  /** An import is never combined, because a replica may lack its files. */
  CompletableFuture<CommandResult.TargetState> submitStep(ShardCommand.TargetCommand command) {
    return (command instanceof ShardCommand.Import ? appendAlone(command) : enqueueStep(command))
        .thenApply(CommandResult.TargetState.class::cast);
  }

  private CompletableFuture<CommandResult> appendAlone(ShardCommand command) {
    return appendCommand.apply(command).thenApplyAsync(result -> result, executor);
  }

  private CompletableFuture<CommandResult> enqueueStep(ShardCommand command) {
    if (!isEnabled) {
      return appendAlone(command);
    }
    Step step = new Step(command, estimateBytes(command), new CompletableFuture<>());
    Class<?> kind = command.getClass();
    boolean isIdle = !queuesByKind.containsKey(kind);
    queuesByKind.computeIfAbsent(kind, _ -> new ArrayDeque<>()).add(step);
    if (isIdle) {
      // The steps of the other drivers are ahead of this task.
      executor.execute(() -> sendNextEntry(kind));
    }
    return step.result;
  }

  private void sendNextEntry(Class<?> kind) {
    Queue<Step> queue = requireNonNull(queuesByKind.get(kind));
    List<Step> steps = new ArrayList<>();
    for (long entryBytes = 0;
        !queue.isEmpty()
            && (steps.isEmpty() || entryBytes + queue.element().sizeBytes <= MAX_ENTRY_BYTES);
        entryBytes += steps.getLast().sizeBytes) {
      steps.add(queue.remove());
    }
    if (steps.isEmpty()) {
      queuesByKind.remove(kind);
      return;
    }
    var _ =
        CompletableFuture.completedFuture(combineSteps(steps))
            .thenCompose(appendCommand)
            .whenCompleteAsync(
                (result, failure) -> {
                  if (failure == null) {
                    completeSteps(steps, result);
                  } else {
                    steps.addAll(queue);
                    queue.clear();
                    steps.forEach(step -> step.result.completeExceptionally(failure));
                  }
                  executor.execute(() -> sendNextEntry(kind));
                },
                executor);
  }

  private ShardCommand combineSteps(List<Step> steps) {
    List<ShardCommand> commands = steps.stream().map(Step::command).toList();
    hasCombinedSteps |= commands.size() > 1;
    if (!hasCombinedSteps) {
      return commands.getFirst();
    }
    return commands.getFirst() instanceof ShardCommand.SourceCommand
        ? new ShardCommand.SourceSteps(
            commands.stream().map(ShardCommand.SourceCommand.class::cast).toList())
        : new ShardCommand.TargetSteps(
            commands.stream().map(ShardCommand.TargetCommand.class::cast).toList());
  }

  private static void completeSteps(List<Step> steps, CommandResult result) {
    List<? extends CommandResult> results =
        switch (result) {
          case CommandResult.SourceStates combined -> combined.states();
          case CommandResult.TargetStates combined -> combined.states();
          default -> List.of(result);
        };
    for (int index = 0; index < steps.size(); index++) {
      steps.get(index).result.complete(results.get(index));
    }
  }

  /** An entry has equal jobs only once, and its limit leaves room for those without receipts. */
  private static int estimateBytes(ShardCommand command) {
    if (!(command instanceof ShardCommand.ChangeCommand change)) {
      return STEP_OVERHEAD_BYTES;
    }
    return change.changes().schema() != null
            || (command instanceof ShardCommand.Activate activation && activation.hasReceipts())
        ? ShardCommand.CODEC.encode(command).length
        : STEP_OVERHEAD_BYTES + change.changes().encodedStates().length;
  }
}
