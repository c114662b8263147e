package com.kavra.search.server.http.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.kavra.search.server.http.RequestHead;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a request's head before and after the value of its {@code Content-Length}.
 *
 * @param head what those bytes were decoded to
 */
record RequestTemplate(ByteBuf prefix, ByteBuf suffix, RequestHead head) {
  private static final Pattern CONTENT_LENGTH =
      Pattern.compile("\r\ncontent-length: (\\d+)\r\n", Pattern.CASE_INSENSITIVE);
  private static final String HEAD_END = "\r\n\r\n";
  private static final int MAX_DIGIT_COUNT = 6;

  /** Returns null unless {@code request} is exactly one request with a {@code Content-Length}. */
  static @Nullable RequestTemplate tryCreate(byte[] request, RequestHead head) {
    String text = new String(request, ISO_8859_1);
    int headLength = text.indexOf(HEAD_END) + HEAD_END.length();
    Matcher length = CONTENT_LENGTH.matcher(text).region(0, headLength);
    if (headLength + head.bodyLength() != request.length || !length.find()) {
      return null;
    }
    return new RequestTemplate(
        Unpooled.wrappedBuffer(request, 0, length.start(1)),
        Unpooled.wrappedBuffer(request, length.end(1), headLength - length.end(1)),
        head);
  }

  /**
   * Returns whether {@code input} is exactly one request with this head, and a body of any length.
   */
  boolean matchesRequest(ByteBuf input) {
    if (!ByteBufUtil.equals(input, input.readerIndex(), prefix, 0, prefix.readableBytes())) {
      return false;
    }
    int firstDigitIndex = input.readerIndex() + prefix.readableBytes();
    int digitsEnd = Math.min(input.writerIndex(), firstDigitIndex + MAX_DIGIT_COUNT);
    int index = firstDigitIndex;
    int bodyLength = 0;
    for (; index < digitsEnd && Character.isDigit(input.getByte(index) & 0xFF); index++) {
      bodyLength = 10 * bodyLength + input.getByte(index) - '0';
    }
    return index > firstDigitIndex
        && index + suffix.readableBytes() + bodyLength == input.writerIndex()
        && ByteBufUtil.equals(input, index, suffix, 0, suffix.readableBytes());
  }
}
