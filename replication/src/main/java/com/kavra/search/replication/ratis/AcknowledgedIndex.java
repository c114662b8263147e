package com.kavra.search.replication.ratis;

import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnreadableLogException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * The last entry of a Ratis log that this member has acknowledged or applied, in a file of its own.
 * Ratis takes the end of its files for the end of the log, so only this shows that entries are
 * missing (I11).
 *
 * <p>The file holds the index and its CRC-32C. It lies within one sector and is rewritten in place.
 * Thread-safe. Every method blocks.
 */
final class AcknowledgedIndex {
  private static final String FILE_NAME = "acknowledged-index";

  private final Path file;
  private long index;
  private long truncationTerm;

  /** Creates the file with {@code lastIndex}, the end of the durable log, unless it exists. */
  AcknowledgedIndex(Path directory, long lastIndex) throws IOException {
    file = directory.resolve(FILE_NAME);
    OptionalLong storedIndex = readIndex(directory);
    index = storedIndex.orElse(lastIndex);
    if (storedIndex.isEmpty()) {
      DurableFiles.writeAtomically(file, encodeIndex(index));
    }
  }

  /** Returns nothing for a new log, and for one that release 0.2.0 or an earlier one wrote. */
  static OptionalLong readIndex(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return OptionalLong.empty();
    }
    byte[] content = UnreadableLogException.readFile(file);
    long storedIndex = ByteBuffer.wrap(Arrays.copyOf(content, Long.BYTES)).getLong();
    if (!Arrays.equals(content, encodeIndex(storedIndex))) {
      throw new CorruptLogException("checksum mismatch in " + file);
    }
    return OptionalLong.of(storedIndex);
  }

  /**
   * Records that the log is durable up to {@code newIndex}. Has no effect if a leader of a term
   * after {@code leaderTerm} has truncated the log since.
   */
  synchronized void advanceTo(long newIndex, long leaderTerm) {
    if (newIndex > index && leaderTerm >= truncationTerm) {
      writeIndex(newIndex);
    }
  }

  /**
   * Must be called before the leader of {@code term} removes the entries after {@code lastIndex}.
   */
  synchronized void truncateTo(long lastIndex, long term) {
    truncationTerm = term;
    if (lastIndex < index) {
      writeIndex(lastIndex);
    }
  }

  private void writeIndex(long newIndex) {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(encodeIndex(newIndex)), 0);
      channel.force(/* metaData= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    index = newIndex;
  }

  private static byte[] encodeIndex(long value) {
    ByteBuffer content = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(value);
    return content.putInt(Crc32c.computeChecksum(content.array(), 0, Long.BYTES)).array();
  }
}
