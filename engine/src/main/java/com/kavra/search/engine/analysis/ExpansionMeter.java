package com.kavra.search.engine.analysis;

import com.google.common.math.IntMath;
import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.CurrentTask;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Bounds what an {@link AnalysisChain} expands one text to (I12). Stages multiply each other's
 * output, and a last stage that drops it would hide that from a limit on the result. Every limit
 * depends only on the text and the chain, so replicas refuse the same documents. Each thread has
 * one instance.
 */
final class ExpansionMeter {
  private static final ThreadLocal<ExpansionMeter> CURRENT =
      ThreadLocal.withInitial(ExpansionMeter::new);

  /** The part of each limit that does not depend on the length of the text. */
  private static final int BASE_CHAR_COUNT = 64 << 10;

  private static final int MAX_EXPANSION_FACTOR = 64;

  /** A character filter holds its output, and an offset correction for each character. */
  private static final int MAX_FILTERED_CHAR_COUNT = 4 << 20;

  /** A filter that retains tokens needs over 100 bytes for each. */
  private static final int MAX_RETAINED_CHAR_COUNT = 512 << 10;

  /** Takes about a second. */
  private static final int MAX_INTERMEDIATE_CHAR_COUNT = 64 << 20;

  /** The intermediate characters that each character of the result, which has limits, permits. */
  private static final int CREDIT_PER_RESULT_CHAR = 16;

  private static final int BYTES_PER_HELD_CHAR = 64;

  /** Each stage keeps buffers for its longest token. */
  private static final int BYTES_PER_BUFFERED_CHAR = 8;

  private static final int RESERVATION_STEP_BYTES = 64 << 10;

  private final char[] readBuffer = new char[1024];
  private int textLength;
  private long charCountLimit;
  private long intermediateCharCount;
  private long filteredCharCount;
  private long retainedCharCount;
  private long bufferedCharCount;
  private long reservedBytes;
  private int maxTokenLength;

  private ExpansionMeter() {}

  static ExpansionMeter getCurrent() {
    return CURRENT.get();
  }

  /** Sets the limits for {@code text}, and returns a reader of the same characters. */
  Reader startText(Reader text) {
    StringBuilder copy = new StringBuilder();
    try (text) {
      for (int count; (count = text.read(readBuffer)) >= 0; ) {
        copy.append(readBuffer, 0, count);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    textLength = copy.length();
    charCountLimit =
        Math.min(
            MAX_INTERMEDIATE_CHAR_COUNT,
            BASE_CHAR_COUNT + (long) MAX_EXPANSION_FACTOR * textLength);
    intermediateCharCount = 0;
    filteredCharCount = 0;
    retainedCharCount = 0;
    bufferedCharCount = 0;
    reservedBytes = 0;
    return new FilterReader(Reader.of(copy)) {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        // A tokenizer may read the whole text before its next token.
        CurrentTask.pollPreemption();
        return super.read(buffer, offset, length);
      }
    };
  }

  /** Counts characters that a stage has produced or scanned. Throws a 413 past the limit. */
  void addIntermediateChars(long charCount) {
    CurrentTask.pollPreemption();
    intermediateCharCount += charCount;
    checkLimit(
        "its intermediate tokens and regular expressions", intermediateCharCount, charCountLimit);
  }

  /** Throws a 413 if a filter may not produce a token of {@code length} characters. */
  void checkTokenLength(long length) {
    checkLimit("one token", length, BASE_CHAR_COUNT + Math.max(textLength, filteredCharCount));
  }

  /** Throws a 413 if the character filters may not produce {@code charCount} more characters. */
  void checkFilteredChars(long charCount) {
    checkLimit(
        "all character filters",
        filteredCharCount + charCount,
        Math.min(charCountLimit, MAX_FILTERED_CHAR_COUNT));
    reserveMemory(charCount);
  }

  /** Returns the size to which the last text grew the buffers of its chain, and then 0. */
  long takeHeldBytes() {
    long heldBytes = BYTES_PER_HELD_CHAR * (filteredCharCount + retainedCharCount + maxTokenLength);
    filteredCharCount = 0;
    retainedCharCount = 0;
    maxTokenLength = 0;
    return heldBytes;
  }

  /** Counts the output of a character filter. */
  static Reader meterChars(Reader reader) {
    ExpansionMeter meter = getCurrent();
    return new CharFilter(reader) {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        // A character filter may read single characters, or all of its input at once.
        CurrentTask.pollPreemption();
        int count = input.read(buffer, offset, length);
        if (count > 0) {
          meter.checkFilteredChars(count);
          meter.filteredCharCount += count;
        }
        return count;
      }

      @Override
      protected int correct(int offset) {
        return offset;
      }
    };
  }

  /** Counts the output of a tokenizer or token filter. */
  static TokenStream meterTokens(TokenStream stream) {
    return new MeteringFilter(stream, (meter, length) -> meter.addIntermediateChars(length + 1L));
  }

  /** Counts the input of a filter that may retain all of it. */
  static TokenStream meterRetainedTokens(TokenStream stream) {
    return new MeteringFilter(
        stream,
        (meter, length) -> {
          meter.checkRetainedChars(length);
          meter.retainedCharCount += length + 1;
        });
  }

  /** Checks the input of a filter that retains the parts of one token. */
  static TokenStream meterSplitTokens(TokenStream stream, int maxPartsPerChar) {
    return new MeteringFilter(
        stream,
        (meter, length) ->
            meter.checkRetainedChars(IntMath.saturatedMultiply(length, maxPartsPerChar)));
  }

  /** Credits the output of a whole chain. */
  static TokenStream creditResult(TokenStream stream) {
    return new MeteringFilter(
        stream,
        (meter, length) -> meter.addIntermediateChars(-CREDIT_PER_RESULT_CHAR * (length + 1L)));
  }

  private void checkRetainedChars(int charCount) {
    checkLimit(
        "the input of filters that retain tokens",
        retainedCharCount + charCount,
        MAX_RETAINED_CHAR_COUNT);
    reserveMemory(charCount);
  }

  /** Charges a search for what the filters hold, with {@code pendingCharCount} more. */
  private void reserveMemory(long pendingCharCount) {
    long byteCount =
        BYTES_PER_HELD_CHAR * (filteredCharCount + retainedCharCount + pendingCharCount)
            + BYTES_PER_BUFFERED_CHAR * bufferedCharCount;
    if (byteCount > reservedBytes + RESERVATION_STEP_BYTES) {
      CurrentTask.reserveMemory(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  private void checkLimit(String subject, long charCount, long limit) {
    if (charCount > limit) {
      throw ErrorType.TOO_LARGE.createException(
          "for a text of %d characters, an analyzer may produce at most %d characters in %s",
          textLength, limit, subject);
    }
  }

  private static final class MeteringFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final ExpansionMeter meter = getCurrent();
    private final ObjIntConsumer<ExpansionMeter> lengthConsumer;
    private int maxLength;

    MeteringFilter(TokenStream input, ObjIntConsumer<ExpansionMeter> lengthConsumer) {
      super(input);
      this.lengthConsumer = lengthConsumer;
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      meter.checkTokenLength(term.length());
      if (term.length() > maxLength) {
        meter.bufferedCharCount += term.length() - maxLength;
        maxLength = term.length();
        meter.maxTokenLength = Math.max(meter.maxTokenLength, maxLength);
        meter.reserveMemory(0);
      }
      lengthConsumer.accept(meter, term.length());
      return true;
    }

    @Override
    public void close() throws IOException {
      super.close();
      maxLength = 0;
      if (meter.reservedBytes > 0) {
        CurrentTask.releaseMemory(meter.reservedBytes);
        meter.reservedBytes = 0;
      }
    }
  }
}
