package com.kavra.search.model.document;

import com.kavra.search.model.KavraException;
import org.jspecify.annotations.Nullable;

/** The answer to one {@link WriteRequest}. */
public sealed interface WriteOutcome {
  /**
   * The write is quorum-applied (I2).
   *
   * @param index the concrete index, where the request may have named an alias
   * @param id the given or generated id
   * @param source the resulting document, if there is one and {@link WriteAction#returnsSource}
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared only without a source.
  record Success(
      String index,
      String id,
      WriteResult result,
      long version,
      long seqNo,
      long primaryTerm,
      byte @Nullable [] source)
      implements WriteOutcome {
    public Success(String index, String id, WriteResult result, long version, long seqNo) {
      this(index, id, result, version, seqNo, WriteCondition.PRIMARY_TERM, null);
    }

    public Success withSource(byte[] newSource) {
      return new Success(index, id, result, version, seqNo, primaryTerm, newSource);
    }
  }

  /** The write failed, or its outcome is unknown, as the error's type says. */
  record Failure(KavraException error) implements WriteOutcome {}
}
