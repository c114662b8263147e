package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.buffer.FieldTokenSink;
import com.kavra.search.engine.storage.write.PreparedDocument.OverflowField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes on the tokens of one field and records them, so that a large document need not repeat a
 * slow analysis after it has counted its tokens. Not thread-safe.
 */
final class FieldRecorder implements FieldTokenSink {
  private static final int BYTES_PER_CALL = 64;

  /** Enough for a token of each character. */
  private static final int MAX_BYTES_PER_CHAR = 80;

  private final FieldTokenSink sink;
  private final List<Consumer<FieldTokenSink>> calls = new ArrayList<>();
  private final List<OverflowField> overflowFields = new ArrayList<>();
  private long remainingBytes;
  private boolean isFinished;

  /** Gives up the recording if it is much larger than a text of {@code charCount} characters. */
  FieldRecorder(FieldTokenSink sink, long charCount) {
    this.sink = sink;
    remainingBytes = MAX_BYTES_PER_CHAR * (charCount + 1);
  }

  /** Returns the list to which the analysis must add the column of a nested field. */
  List<OverflowField> getOverflowFields() {
    return overflowFields;
  }

  /** Repeats the analysis and returns true, unless the recording is incomplete. */
  boolean tryReplay(FieldTokenSink tokens, List<OverflowField> columns) {
    if (!isFinished || remainingBytes < 0) {
      return false;
    }
    calls.forEach(call -> call.accept(tokens));
    columns.addAll(overflowFields);
    return true;
  }

  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    sink.addToken(utf8, offset, length, positionIncrement);
    if (tryReserve(length)) {
      byte[] token = Arrays.copyOfRange(utf8, offset, offset + length);
      calls.add(tokens -> tokens.addToken(token, 0, length, positionIncrement));
    }
  }

  @Override
  public void skipPositions(int count) {
    sink.skipPositions(count);
    if (tryReserve(0)) {
      calls.add(tokens -> tokens.skipPositions(count));
    }
  }

  @Override
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    sink.finishField(fieldOrdinal, hasPositions);
    calls.add(tokens -> tokens.finishField(fieldOrdinal, hasPositions));
    isFinished = true;
  }

  private boolean tryReserve(int tokenBytes) {
    remainingBytes -= BYTES_PER_CALL + tokenBytes;
    return remainingBytes >= 0;
  }
}
