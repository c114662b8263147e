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
   * fields, and then the probes of the updates that directly follow. A probe's failure becomes the
   * update's.
   */
  static CompletableFuture<Void> probeUpdates(PendingBulk bulk, List<PendingWrite> writes) {
    List<PendingWrite> nestedWrites = new ArrayList<>();
    Map<WriteRequest, PendingWrite> distinctProbes = new LinkedHashMap<>();
    Map<PendingWrite, PendingWrite> probesByUpdate = new LinkedHashMap<>();
    Set<@Nullable String> probedIds = new HashSet<>();
    Set<@Nullable String> blockedIds = new HashSet<>();
    for (PendingWrite write : writes) {
      WriteRequest request = write.request;
      if (blockedIds.contains(request.id())) {
        continue;
      }
      if (write.validated != null && !probedIds.contains(request.id())) {
        nestedWrites.add(write);
      } else if (write.isUnprobedUpdate()) {
        probedIds.add(request.id());
        PendingWrite probe =
            distinctProbes.computeIfAbsent(
                new WriteRequest(request.index(), request.id(), EMPTY_UPDATE, request.condition()),
                PendingWrite::new);
        probe.requiredIndexName = write.requiredIndexName;
        probesByUpdate.put(write, probe);
      } else {
        blockedIds.add(request.id());
      }
    }
    nestedWrites.addAll(distinctProbes.values());
    return bulk.executeNested(nestedWrites).thenRun(() -> recordProbes(probesByUpdate));
  }

  /** A probe says nothing about an update that follows a successful one to the same id. */
  private static void recordProbes(Map<PendingWrite, PendingWrite> probesByUpdate) {
    Set<@Nullable String> changingIds = new HashSet<>();
    for (Map.Entry<PendingWrite, PendingWrite> entry : probesByUpdate.entrySet()) {
      PendingWrite update = entry.getKey();
      if (changingIds.contains(update.request.id())) {
        continue;
      }
      update.isProbed = true;
      if (entry.getValue().outcome instanceof WriteOutcome.Failure failure) {
        update.outcome = failure;
      } else {
        changingIds.add(update.request.id());
      }
    }
  }
}
