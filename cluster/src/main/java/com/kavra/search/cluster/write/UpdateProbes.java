package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the updates that get 404 or 409 before their new fields are mapped. A probe is the update
 * with an empty patch: it fails as the update would, and otherwise changes nothing.
 */
final class UpdateProbes {
  private static final byte[] EMPTY_PATCH = "{}".getBytes(UTF_8);

  /**
   * What is sent for {@code original}: its probe, or a copy that applies only if the earlier probes
   * of its id fail.
   */
  private record Substitution(PendingWrite original, PendingWrite substitute, boolean isProbe) {}

  private UpdateProbes() {}

  /**
   * Executes the {@code writes} of each id in one round, up to the first that would add new fields.
   * See {@link PendingWrite#probeFailure} for a probe that fails.
   */
  static CompletableFuture<Void> probeUpdates(PendingBulk bulk, List<PendingWrite> writes) {
    List<PendingWrite> selectedWrites = selectWrites(writes);
    Map<@Nullable String, PendingWrite> lastWritesById = new HashMap<>();
    selectedWrites.forEach(write -> lastWritesById.put(write.request.id(), write));

    List<PendingWrite> nestedWrites = new ArrayList<>();
    List<Substitution> substitutions = new ArrayList<>();
    Map<@Nullable String, Substitution> previousById = new HashMap<>();
    for (PendingWrite write : selectedWrites) {
      WriteRequest request = write.request;
      Substitution previous = previousById.get(request.id());
      boolean isProbe = write.validated == null;
      boolean returnsRequiredMapping = !isProbe && write.isUnfinishedUpdate();
      if (previous == null && !isProbe && !returnsRequiredMapping) {
        nestedWrites.add(write);
      } else if (previous != null
          && previous.isProbe
          && isProbe
          && previous.original.request.condition().equals(request.condition())) {
        substitutions.add(new Substitution(write, previous.substitute, isProbe));
      } else {
        boolean isLast = write.equals(lastWritesById.get(request.id()));
        WriteAction action =
            isProbe
                ? new WriteAction.Update(
                    EMPTY_PATCH,
                    null,
                    /* detectNoop= */ true,
                    /* defersLaterWrites= */ !isLast,
                    /* returnsSource= */ false)
                : request.action();
        PendingWrite substitute =
            new PendingWrite(
                new WriteRequest(
                    request.index(), request.id(), action, request.condition(), request.indexId()),
                write.indexScope);
        substitute.requiredIndexName = write.requiredIndexName;
        substitute.refusedWrites = write.refusedWrites;
        substitute.requestIndex = write.requestIndex;
        substitute.returnsRequiredMapping = returnsRequiredMapping;
        if (previous != null) {
          previous.substitute.nextWrite = substitute;
        }
        nestedWrites.add(substitute);
        substitutions.add(new Substitution(write, substitute, isProbe));
        previousById.put(request.id(), substitutions.getLast());
      }
    }
    return bulk.executeNested(nestedWrites).whenComplete((_, _) -> recordOutcomes(substitutions));
  }

  /** Omits the writes of an id from the first that can be neither sent nor probed. */
  private static List<PendingWrite> selectWrites(List<PendingWrite> writes) {
    List<PendingWrite> selectedWrites = new ArrayList<>();
    Set<@Nullable String> blockedIds = new HashSet<>();
    for (PendingWrite write : writes) {
      if (write.probeFailure != null) {
        continue;
      }
      if (write.validated == null ? !write.isUnprobedUpdate() : write.awaitsEarlierField) {
        blockedIds.add(write.request.id());
      } else if (!blockedIds.contains(write.request.id())) {
        selectedWrites.add(write);
      }
    }
    return selectedWrites;
  }

  /**
   * Nothing was applied to an id after its successful probe, or after an update that needs stored
   * fields.
   */
  private static void recordOutcomes(List<Substitution> substitutions) {
    Set<@Nullable String> stoppedIds = new HashSet<>();
    for (Substitution substitution : substitutions) {
      PendingWrite write = substitution.original;
      if (stoppedIds.contains(write.request.id())) {
        continue;
      }
      WriteOutcome outcome = requireNonNull(substitution.substitute.outcome);
      if (substitution.substitute.returnsRequiredMapping
          && substitution.substitute.requiredMapping != null) {
        write.validatedMapVersion = substitution.substitute.validatedMapVersion;
        write.requireMapping(substitution.substitute.requiredMapping);
        stoppedIds.add(write.request.id());
      } else if (!substitution.isProbe) {
        write.setOutcome(outcome);
      } else if (!(outcome instanceof WriteOutcome.Failure failure)) {
        write.isProbed = true;
        stoppedIds.add(write.request.id());
      } else if (failure.error().getType() == ErrorType.DOCUMENT_MISSING
          || failure.error().getType() == ErrorType.VERSION_CONFLICT) {
        write.probeFailure = failure.error();
      } else if (failure.error().getType() != ErrorType.WRITE_OUTCOME_UNKNOWN) {
        write.setOutcome(failure);
      }
    }
  }
}
