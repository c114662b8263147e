package com.kavra.search.engine.io;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import org.apache.lucene.util.IOUtils;

/**
 * Frames a file with a header that names its format and version, and a checksum footer.
 *
 * @param oldestVersion the first version that can be read
 * @param version the version that is written
 */
public record FileFormat(String name, int oldestVersion, int version) {
  /** Parses the content of a file that has the format's {@code version}. */
  @FunctionalInterface
  public interface VersionedReader<T> {
    T read(IndexInput input, int version) throws IOException;
  }

  /** Creates a format that has only one readable version. */
  public FileFormat(String name, int version) {
    this(name, version, version);
  }

  /** Creates {@code fileName} with the content that {@code body} writes. */
  public void write(Directory directory, String fileName, IOConsumer<IndexOutput> body)
      throws IOException {
    try (IndexOutput output = createOutput(directory, fileName)) {
      body.accept(output);
      CodecUtil.writeFooter(output);
    }
  }

  /** Creates {@code fileName} with its header. The caller writes the footer and closes it. */
  public IndexOutput createOutput(Directory directory, String fileName) throws IOException {
    IndexOutput output = directory.createOutput(fileName, IOContext.DEFAULT);
    try {
      CodecUtil.writeHeader(output, name, version);
      return output;
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(output);
      throw e;
    }
  }

  /** Like {@link #readVersioned}, for content that is the same in every readable version. */
  public <T> T read(Directory directory, String fileName, IOFunction<IndexInput, T> body)
      throws IOException {
    return readVersioned(directory, fileName, (input, _) -> body.apply(input));
  }

  /** Verifies the checksum of {@code fileName}, and only then parses it with {@code body}. */
  public <T> T readVersioned(Directory directory, String fileName, VersionedReader<T> body)
      throws IOException {
    verifyChecksum(directory, fileName);
    try (IndexInput input = directory.openInput(fileName, IOContext.DEFAULT)) {
      return body.read(input, checkHeader(input));
    }
  }

  /**
   * Reads the header of a file whose checksum is known to be right, and returns its version.
   *
   * @throws IllegalStateException if it names another format or an unreadable version. That is no
   *     damage, so it is not an {@link IOException}, on which a node would discard its data.
   */
  @CanIgnoreReturnValue
  public int checkHeader(IndexInput input) throws IOException {
    try {
      return CodecUtil.checkHeader(input, name, oldestVersion, version);
    } catch (CorruptIndexException | IndexFormatTooOldException | IndexFormatTooNewException e) {
      String versions = oldestVersion == version ? "" + version : oldestVersion + " to " + version;
      throw new IllegalStateException(
          "%s is intact, but is not version %s of format %s; start the release that wrote it"
              .formatted(input, versions, name),
          e);
    }
  }

  /** Verifies the footer of any framed file, Lucene's own included. */
  public static void verifyChecksum(Directory directory, String fileName) throws IOException {
    verifyChecksum(directory.openChecksumInput(fileName));
  }

  /** Reads {@code input} to its footer, verifies that, and closes it. */
  public static void verifyChecksum(ChecksumIndexInput input) throws IOException {
    try (input) {
      input.seek(Math.max(0, input.length() - CodecUtil.footerLength()));
      CodecUtil.checkFooter(input);
    }
  }
}
