package com.kavra.search.model.document;

import com.kavra.search.model.IndexId;
import org.jspecify.annotations.Nullable;

/**
 * One client write.
 *
 * @param index the name of an index or alias
 * @param id the document's id, or null for the coordinator to generate one
 * @param indexId if not null, the write gets 404 unless {@code index} still names this index
 */
public record WriteRequest(
    String index,
    @Nullable String id,
    WriteAction action,
    WriteCondition condition,
    @Nullable IndexId indexId) {
  /** Creates a write to whichever index has the name when it is applied. */
  public WriteRequest(
      String index, @Nullable String id, WriteAction action, WriteCondition condition) {
    this(index, id, action, condition, null);
  }
}
