package com.kavra.search.model.document;

import com.kavra.search.model.KavraException;

/** The answer to one {@link WriteRequest}. */
public sealed interface WriteOutcome {
  /**
   * The write is quorum-applied (I2).
   *
   * @param index the concrete index, where the request may have named an alias
   * @param id the given or generated id
   */
  record Success(String index, String id, WriteResult result, long version, long seqNo)
      implements WriteOutcome {}

  /** The write failed, or its outcome is unknown, as the error's type says. */
  record Failure(KavraException error) implements WriteOutcome {}
}
