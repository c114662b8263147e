package com.kavra.search.engine.buffer;

import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import org.jspecify.annotations.Nullable;

/** Decodes one term of a buffer field's first {@code documentCount} documents. Not thread-safe. */
final class TermDecoder implements FieldTerms.Decoder {
  private final BufferField field;
  private final int documentCount;
  private final TermFollower follower;
  private final PostingsBuffer buffer;

  TermDecoder(BufferField field, int termId, int documentCount) {
    this.field = field;
    this.documentCount = documentCount;
    follower = new TermFollower(field, termId);
    buffer = PostingsBuffer.createPaged(field.hasPositions());
  }

  @Override
  public @Nullable TermPostings decodeNextPart() {
    if (follower.readNextPart(documentCount, buffer) < documentCount) {
      buffer.reservePositionMemory();
      CurrentTask.pollPreemption();
      return null;
    }
    return buffer.createView(documentCount, field);
  }
}
