package com.kavra.search.model.document;

/** What must hold for a write to apply. Otherwise it fails with a version conflict. */
public sealed interface WriteCondition {
  /** The only primary term that shards know. A coordinator translates that of the index into it. */
  long PRIMARY_TERM = 1;

  WriteCondition NONE = new None();

  /** The write always applies. */
  record None() implements WriteCondition {}

  /** The document exists, with this sequence number and primary term. */
  record IfSeqNo(long seqNo, long primaryTerm) implements WriteCondition {}

  /**
   * {@code version} exceeds the document's or its tombstone's, and replaces it.
   *
   * @param allowEqual whether an equal version also applies ({@code external_gte})
   */
  record ExternalVersion(long version, boolean allowEqual) implements WriteCondition {}

  /** The write always applies, and gets {@code version}. Needs feature version 4. */
  record CopiedVersion(long version) implements WriteCondition {}

  /** The shard accepts {@code tag}, and {@code condition} holds. Needs feature version 4. */
  record InJob(JobTag tag, WriteCondition condition) implements WriteCondition {}
}
