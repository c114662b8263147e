package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Writes of one chunk and one index or alias name that take their next step together, in request
 * order. A group is never split between batches, and all unfinished writes to one id are in one
 * group. No step receives an empty group.
 *
 * @param usesPendingEpoch whether this attempt carries the next epoch; see {@link
 *     PendingEpochWrites}
 */
record WriteGroup(PendingBulk bulk, List<PendingWrite> writes, boolean usesPendingEpoch) {
  WriteGroup(PendingBulk bulk, List<PendingWrite> writes) {
    this(bulk, writes, /* usesPendingEpoch= */ false);
  }

  WriteGroup withWrites(List<PendingWrite> subset) {
    return new WriteGroup(bulk, subset, usesPendingEpoch);
  }

  /** Ends every write of this group with {@code error}. */
  void fail(KavraException error) {
    if (error.getType() == ErrorType.WRITE_OUTCOME_UNKNOWN) {
      bulk.markOutcomeUnknown();
    }
    writes.forEach(write -> write.setFailure(error));
    bulk.markFinished(writes.size());
  }

  /**
   * Reports the writes that have an outcome to the bulk, and passes any others to {@code nextStep}.
   * Every step that ends only some writes continues here, so none follows a refusal of its id.
   */
  void continueUnfinished(Consumer<WriteGroup> nextStep) {
    List<PendingWrite> unfinished = new ArrayList<>();
    for (PendingWrite write : writes) {
      write.refuseAfterEarlierRefusal();
      if (write.outcome == null) {
        unfinished.add(write);
      }
    }
    bulk.markFinished(writes.size() - unfinished.size());
    if (!unfinished.isEmpty()) {
      nextStep.accept(new WriteGroup(bulk, unfinished));
    }
  }

  /** Returns the index of a group that is routed to a shard; its writes share one definition. */
  IndexMetadata getIndex() {
    return writes.getFirst().getValidated().index();
  }

  /** Returns the form of {@code write} that matches {@link #getSchemaEpoch}. */
  PendingWrite.Validated getSentForm(PendingWrite write) {
    return usesPendingEpoch ? requireNonNull(write.validatedForPendingEpoch) : write.getValidated();
  }

  long getSchemaEpoch() {
    return getIndex().schema().epoch() + (usesPendingEpoch ? 1 : 0);
  }

  /**
   * Returns the writes that a batch carries. Below feature version 5, a shard goes on with an id
   * after a 429, so a batch ends at a repeated id. It ends there only for that slot, whose writes
   * get their {@code _seq_no} in request order.
   */
  List<PendingWrite> selectBatchWrites() {
    if (getIndex().schema().featureVersion().isAtLeast(FeatureVersion.V5)) {
      return writes;
    }
    Set<String> ids = new HashSet<>();
    Set<Integer> endedSlots = new HashSet<>();
    List<PendingWrite> selected = new ArrayList<>();
    for (PendingWrite write : writes) {
      PendingWrite.Validated validated = write.getValidated();
      if (!ids.add(validated.id())) {
        endedSlots.add(validated.slot());
      } else if (!endedSlots.contains(validated.slot())) {
        selected.add(write);
      }
    }
    return selected;
  }

  int computeEncodedBytes() {
    int byteCount = 0;
    for (PendingWrite write : selectBatchWrites()) {
      byteCount += Integer.BYTES + getSentForm(write).encodedOperation().length;
    }
    return byteCount;
  }
}
