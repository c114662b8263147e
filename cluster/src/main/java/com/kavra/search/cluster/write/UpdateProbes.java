package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
  private static final WriteAction EMPTY_UPDATE =
      new WriteAction.Update("{}".getBytes(UTF_8), null, /* detectNoop= */ true);

  private UpdateProbes() {}

  /**
   * Executes, for each id of {@code writes}, its valid writes up to the first that needs new
   * fields, and then the probe of that write if it is an update. A probe's failure becomes the
   * update's.
   */
  static CompletableFuture<Void> probeUpdates(PendingBulk bulk, List<PendingWrite> writes) {
    List<PendingWrite> nestedWrites = new ArrayList<>();
    Map<PendingWrite, PendingWrite> probesByUpdate = new LinkedHashMap<>();
    Set<@Nullable String> blockedIds = new HashSet<>();
    for (PendingWrite write : writes) {
      WriteRequest request = write.request;
      if (write.validated != null && !blockedIds.contains(request.id())) {
        nestedWrites.add(write);
      } else if (blockedIds.add(request.id()) && write.isUnprobedUpdate()) {
        PendingWrite probe =
            new PendingWrite(
                new WriteRequest(request.index(), request.id(), EMPTY_UPDATE, request.condition()));
        probesByUpdate.put(write, probe);
        nestedWrites.add(probe);
      }
    }
    return bulk.executeNested(nestedWrites)
        .thenRun(() -> probesByUpdate.forEach(UpdateProbes::recordProbe));
  }

  private static void recordProbe(PendingWrite update, PendingWrite probe) {
    update.isProbed = true;
    if (probe.outcome instanceof WriteOutcome.Failure) {
      update.outcome = probe.outcome;
    }
  }
}
