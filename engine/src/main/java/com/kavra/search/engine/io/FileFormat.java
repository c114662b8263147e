package com.kavra.search.engine.io;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.store.ChecksumIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;

/** Frames a file with a header that names its format and version, and a checksum footer. */
public record FileFormat(String name, int version) {
  /** Creates {@code fileName} with the content that {@code body} writes. */
  public void write(Directory directory, String fileName, IOConsumer<IndexOutput> body)
      throws IOException {
    try (IndexOutput output = directory.createOutput(fileName, IOContext.DEFAULT)) {
      CodecUtil.writeHeader(output, name, version);
      body.accept(output);
      CodecUtil.writeFooter(output);
    }
  }

  /** Verifies the checksum of {@code fileName}, and only then parses it with {@code body}. */
  public <T> T read(Directory directory, String fileName, IOFunction<IndexInput, T> body)
      throws IOException {
    verifyChecksum(directory, fileName);
    try (IndexInput input = directory.openInput(fileName, IOContext.DEFAULT)) {
      checkHeader(input);
      return body.apply(input);
    }
  }

  /**
   * Reads the header of a file whose checksum is known to be right.
   *
   * @throws IllegalStateException if it names another format or version. That is no damage, so it
   *     is not an {@link IOException}, on which a node would discard its data.
   */
  public void checkHeader(IndexInput input) throws IOException {
    try {
      CodecUtil.checkHeader(input, name, version, version);
    } catch (CorruptIndexException | IndexFormatTooOldException | IndexFormatTooNewException e) {
      throw new IllegalStateException(
          "%s is intact, but is not version %d of format %s; start the release that wrote it"
              .formatted(input, version, name),
          e);
    }
  }

  /** Verifies the footer of any framed file, Lucene's own included. */
  public static void verifyChecksum(Directory directory, String fileName) throws IOException {
    try (ChecksumIndexInput input = directory.openChecksumInput(fileName)) {
      input.seek(Math.max(0, input.length() - CodecUtil.footerLength()));
      CodecUtil.checkFooter(input);
    }
  }
}
