package com.kavra.search.engine.segment;

import com.kavra.search.engine.io.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.IOUtils;

/**
 * Positional reads of a memory-mapped file, with offsets that count from the end of its header.
 * Thread-safe, because a mapped input's positional reads keep no state.
 */
record MappedFile(IndexInput input, RandomAccessInput body) implements Closeable {
  static MappedFile open(Directory directory, String fileName, FileFormat format)
      throws IOException {
    IndexInput input = directory.openInput(fileName, IOContext.DEFAULT);
    try {
      format.checkHeader(input);
      long start = input.getFilePointer();
      return new MappedFile(input, input.randomAccessSlice(start, input.length() - start));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(input);
      throw e;
    }
  }

  /** Returns the size of the file between its header and its footer. */
  long getBodyBytes() {
    return body.length() - CodecUtil.footerLength();
  }

  int readUnsignedByte(long offset) {
    try {
      return Byte.toUnsignedInt(body.readByte(offset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int readInt(long offset) {
    try {
      return body.readInt(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long readLong(long offset) {
    try {
      return body.readLong(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] readBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    try {
      body.readBytes(offset, bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
