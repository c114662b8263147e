package com.kavra.search.cluster.snapshot.store;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;

/** Reads an S3 object, and continues at the same offset when a response breaks off. */
final class ResumingInputStream extends InputStream {
  private final RangeOpener opener;
  private ResponseInputStream<?> response;
  private long position;
  private boolean isAtEnd;

  /** Requests the bytes from {@code offset} to the end of the object. */
  @FunctionalInterface
  interface RangeOpener {
    ResponseInputStream<?> openRange(long offset) throws IOException;
  }

  ResumingInputStream(RangeOpener opener) throws IOException {
    this.opener = opener;
    response = opener.openRange(0);
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int maxLength) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        int length = response.read(buffer, offset, maxLength);
        isAtEnd = length < 0;
        position += Math.max(length, 0);
        return length;
      } catch (IOException e) {
        if (attemptCount == S3Clients.MAX_ATTEMPT_COUNT) {
          throw e;
        }
        response.abort();
        response = opener.openRange(position);
      }
    }
  }

  /** Closing an unfinished response would download the rest of it. */
  @Override
  public void close() throws IOException {
    if (isAtEnd) {
      response.close();
    } else {
      response.abort();
    }
  }
}
