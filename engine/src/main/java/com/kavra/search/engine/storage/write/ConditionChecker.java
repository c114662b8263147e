package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteCondition;
import org.jspecify.annotations.Nullable;

/**
 * Checks the condition of {@code operation}, whose id has the document or tombstone {@code
 * current}.
 */
record ConditionChecker(WriteOperation operation, @Nullable CurrentDocument current) {
  /** Returns the version that the write gets, or throws if its condition does not hold. */
  long computeNextVersion() {
    long currentVersion = current == null ? 0 : current.getVersion();
    switch (operation.condition()) {
      case WriteCondition.None _ -> {}
      case WriteCondition.CopiedVersion(long version) -> {
        return version;
      }
      case WriteCondition.InJob _ ->
          throw new IllegalStateException("the shard must remove the tag of a job");
      case WriteCondition.IfSeqNo condition -> checkSequenceNumber(condition);
      case WriteCondition.ExternalVersion(long version, boolean allowEqual) -> {
        if (version < 0) {
          throw ErrorType.VALIDATION.createException(
              "version must not be negative, got %d", version);
        }
        if (current != null
            && (allowEqual ? version < currentVersion : version <= currentVersion)) {
          throw createConflict(
              "current version [%d] is higher %s the one provided [%d]"
                  .formatted(currentVersion, allowEqual ? "than" : "or equal to", version));
        }
        return version;
      }
    }
    if (currentVersion == Long.MAX_VALUE) {
      throw createConflict("current version [" + currentVersion + "] cannot be incremented");
    }
    return currentVersion + 1;
  }

  private void checkSequenceNumber(WriteCondition.IfSeqNo condition) {
    if (current != null
        && current.isLive()
        && current.getSequenceNumber() == condition.seqNo()
        && condition.primaryTerm() == WriteCondition.PRIMARY_TERM) {
      return;
    }
    String found =
        current != null && current.isLive()
            ? "current document has seqNo [%d] and primary term [%d]"
                .formatted(current.getSequenceNumber(), WriteCondition.PRIMARY_TERM)
            : "but no document was found";
    throw createConflict(
        "required seqNo [%d], primary term [%d]. %s"
            .formatted(condition.seqNo(), condition.primaryTerm(), found));
  }

  KavraException createConflict(String cause) {
    return ErrorType.VERSION_CONFLICT.createException(
        "[%s]: version conflict, %s", operation.id(), cause);
  }
}
