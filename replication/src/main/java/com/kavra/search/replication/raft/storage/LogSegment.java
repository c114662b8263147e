package com.kavra.search.replication.raft.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.log.LogEntry;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive entries.
 *
 * <pre>
 * header: magic, version, first index, term before it, synced length, has successor, checksum
 * record: body length, checksum of the body, body
 * </pre>
 *
 * The header lies within one sector and is rewritten with each fsync. It holds the length that an
 * <em>earlier</em> fsync covered, which tells the two kinds of bad record apart: past that length
 * it is a write torn by a crash and was never acknowledged; before it, it is corruption.
 *
 * <p>Not thread-safe, except that entries which were written earlier may be read during an append
 * or a sync.
 */
final class LogSegment implements Closeable {
  static final String FILE_SUFFIX = ".log";

  private static final int MAGIC = 0x474F4C4B; // "KLOG"
  private static final int HEADER_BYTES = Checksums.BLOCK_OVERHEAD_BYTES + 21;
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  /** Writing over zeros spares the fsync a file system journal commit. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 << 10).asReadOnlyBuffer();

  /** The JDK keeps a direct buffer of the size of each thread's largest read or write. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private static final int SCAN_BUFFER_BYTES = 64 << 10;

  /** A node opens all its logs at once, and each scan holds one record of up to 16 MiB twice. */
  private static final Semaphore SCAN_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 29, 1, 16));

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;
  private final long previousTerm;

  /** The offset of each record, and of the end of the last. */
  private volatile int[] offsets = {HEADER_BYTES, 0};

  private volatile int entryCount;
  private int syncedLength = HEADER_BYTES;
  private long allocatedLength = HEADER_BYTES;
  private boolean hasSuccessor;

  private LogSegment(Path file, long firstIndex, long previousTerm) throws IOException {
    this.file = file;
    this.channel = FileChannel.open(file, READ, WRITE);
    this.firstIndex = firstIndex;
    this.previousTerm = previousTerm;
  }

  /** Durably creates an empty segment, replacing any with the same first index. */
  static LogSegment create(Path directory, long firstIndex, long previousTerm) throws IOException {
    String digits = Long.toString(firstIndex);
    Path file = directory.resolve("0".repeat(20 - digits.length()) + digits + FILE_SUFFIX);
    DurableFiles.writeAtomically(file, encodeHeader(firstIndex, previousTerm, HEADER_BYTES, false));
    return new LogSegment(file, firstIndex, previousTerm);
  }

  /** Reads the header of a stored segment. {@link #recoverRecords} must follow. */
  static LogSegment open(Path file) throws IOException {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(HEADER_BYTES);
    } catch (IOException e) {
      throw new UnreadableLogException(file, e);
    }
    BinaryReader header = Checksums.openBlock(file, MAGIC, bytes, HEADER_BYTES);
    LogSegment segment = new LogSegment(file, header.readLong(), header.readLong());
    segment.syncedLength = header.readInt();
    segment.hasSuccessor = header.readBoolean();
    return segment;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getPreviousTerm() {
    return previousTerm;
  }

  long getNextIndex() {
    return firstIndex + entryCount;
  }

  int getLength() {
    return offsets[entryCount];
  }

  boolean hasSuccessor() {
    return hasSuccessor;
  }

  /** Writes the entries that follow the last one. They are durable after {@link #sync}. */
  void append(List<LogEntry> entries, int preallocationBytes) throws IOException {
    int startOffset = getLength();
    BinaryWriter records =
        new BinaryWriter(entries.stream().mapToInt(LogEntry::getSizeBytes).sum());
    for (LogEntry entry : entries) {
      appendRecord(records, entry);
      addOffset(startOffset + records.getSize());
    }
    writeBytes(records.getBuffer(), 0, records.getSize(), startOffset);
    if (getLength() > allocatedLength) {
      allocatedLength = getLength();
      // Large writes would gain little, and write everything twice.
      long targetLength =
          allocatedLength + (records.getSize() < preallocationBytes / 16 ? preallocationBytes : 0);
      while (allocatedLength < targetLength) {
        int length = (int) Math.min(ZEROS.capacity(), targetLength - allocatedLength);
        allocatedLength += channel.write(ZEROS.slice(0, length), allocatedLength);
      }
    }
  }

  void sync() throws IOException {
    if (syncedLength != getLength()) {
      writeHeader();
      syncedLength = getLength();
    }
  }

  /** Records that every entry is durable, and whether a later segment exists. */
  void seal(boolean withSuccessor) throws IOException {
    sync();
    hasSuccessor = withSuccessor;
    writeHeader();
  }

  /** Durably removes the entries from {@code index} on. */
  void truncateFrom(long index) throws IOException {
    int keptCount = (int) Math.min(entryCount, index - firstIndex);
    entryCount = keptCount;
    syncedLength = Math.min(syncedLength, getLength());
    writeHeader();
    channel.truncate(getLength());
    channel.force(true);
    allocatedLength = getLength();
  }

  /** Returns at least one entry, from {@code index} up to {@code lastIndex} or {@code maxBytes}. */
  List<LogEntry> read(long index, long lastIndex, int maxBytes) throws IOException {
    int start = (int) (index - firstIndex);
    int end = findReadEnd(start, lastIndex, maxBytes);
    byte[] bytes = DurableFiles.readFully(channel, offsets[start], offsets[end] - offsets[start]);
    List<LogEntry> entries = new ArrayList<>(end - start);
    BinaryReader reader = new BinaryReader(bytes);
    for (int i = start; i < end; i++) {
      LogEntry entry = readRecord(reader, firstIndex + i);
      if (entry == null) {
        throw new CorruptLogException("entry %d in %s is damaged".formatted(firstIndex + i, file));
      }
      entries.add(entry);
    }
    return entries;
  }

  /** Returns the size of the records that {@link #read} would read. */
  int measureRead(long index, long lastIndex, int maxBytes) {
    int start = (int) (index - firstIndex);
    return offsets[findReadEnd(start, lastIndex, maxBytes)] - offsets[start];
  }

  /** Appends {@code suffix} to the file's name, so that it is no longer part of the log. */
  void closeAndRename(String suffix) throws IOException {
    close();
    Files.move(
        file,
        file.resolveSibling(file.getFileName() + suffix),
        StandardCopyOption.REPLACE_EXISTING);
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Passes on each entry, drops a torn tail, and makes the rest durable. */
  void recoverRecords(Consumer<LogEntry> entryConsumer) throws IOException {
    SCAN_PERMITS.acquireUninterruptibly();
    try {
      scanRecords(entryConsumer);
    } finally {
      SCAN_PERMITS.release();
    }
    if (getLength() < syncedLength) {
      throw new CorruptLogException("entry %d in %s is damaged".formatted(getNextIndex(), file));
    }
    if (!hasSuccessor) {

      channel.truncate(getLength());
      channel.force(true);
      syncedLength = getLength();
      writeHeader();
    }
    allocatedLength = getLength();
  }

  private void scanRecords(Consumer<LogEntry> entryConsumer) throws IOException {
    long fileLength = channel.size();
    try (InputStream input =
        new BufferedInputStream(Files.newInputStream(file), SCAN_BUFFER_BYTES)) {
      input.skipNBytes(HEADER_BYTES);
      while (true) {
        byte[] bytes;
        try {
          bytes = readRecordBytes(input, fileLength - getLength());
        } catch (IOException e) {
          throw new UnreadableLogException(file, e);
        }
        LogEntry entry = readRecord(new BinaryReader(bytes), getNextIndex());
        if (entry == null) {
          return;
        }
        if (!hasSuccessor && getLength() >= syncedLength) {
          // After a failed fsync the kernel keeps the pages but considers them clean, so an fsync
          // alone would not write them.
          writeBytes(bytes, 0, bytes.length, getLength());
        }
        entryConsumer.accept(entry);
        addOffset(getLength() + bytes.length);
      }
    }
  }

  /** Returns the next record with its header, or no bytes if it exceeds {@code remainingBytes}. */
  private static byte[] readRecordBytes(InputStream input, long remainingBytes) throws IOException {
    byte[] header = input.readNBytes(RECORD_HEADER_BYTES);
    int length = header.length < RECORD_HEADER_BYTES ? 0 : new BinaryReader(header).readInt();
    if (length <= 0 || length > remainingBytes - RECORD_HEADER_BYTES) {
      return new byte[0];
    }
    byte[] bytes = Arrays.copyOf(header, RECORD_HEADER_BYTES + length);
    for (int offset = RECORD_HEADER_BYTES; offset < bytes.length; offset += SCAN_BUFFER_BYTES) {
      ByteStreams.readFully(
          input, bytes, offset, Math.min(SCAN_BUFFER_BYTES, bytes.length - offset));
    }
    return bytes;
  }

  private int findReadEnd(int start, long lastIndex, int maxBytes) {
    int limit = (int) Math.min(entryCount, lastIndex - firstIndex + 1);
    int end = start + 1;
    while (end < limit && offsets[end] - offsets[start] < maxBytes) {
      end++;
    }
    return end;
  }

  private static void appendRecord(BinaryWriter records, LogEntry entry) {
    int headerOffset = records.getSize();
    int bodyOffset = headerOffset + RECORD_HEADER_BYTES;
    EntryCodec.INSTANCE.write(records.writeLong(0), entry);
    int bodyLength = records.getSize() - bodyOffset;
    ByteBuffer.wrap(records.getBuffer())
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(headerOffset, bodyLength)
        .putInt(
            headerOffset + Integer.BYTES,
            Crc32c.computeChecksum(records.getBuffer(), bodyOffset, bodyLength));
  }

  /** Returns null unless an intact record of the entry {@code expectedIndex} comes next. */
  private static @Nullable LogEntry readRecord(BinaryReader reader, long expectedIndex) {
    if (reader.getRemainingBytes() < RECORD_HEADER_BYTES) {
      return null;
    }
    int length = reader.readInt();
    int checksum = reader.readInt();
    if (length <= 0 || length > reader.getRemainingBytes()) {
      return null;
    }
    int offset = reader.skipBytes(length);
    if (Crc32c.computeChecksum(reader.getBuffer(), offset, length) != checksum) {
      return null;
    }
    LogEntry entry = EntryCodec.INSTANCE.read(new BinaryReader(reader.getBuffer(), offset, length));
    return entry.index() == expectedIndex ? entry : null;
  }

  private void addOffset(int endOffset) {
    int count = entryCount + 1;
    int[] newOffsets = count == offsets.length ? Arrays.copyOf(offsets, 2 * count) : offsets;
    newOffsets[count] = endOffset;
    offsets = newOffsets;
    entryCount = count;
  }

  private void writeBytes(byte[] bytes, int offset, int length, long fileOffset)
      throws IOException {
    for (int written = 0; written < length; written += MAX_WRITE_BYTES) {
      ByteBuffer part =
          ByteBuffer.wrap(bytes, offset + written, Math.min(MAX_WRITE_BYTES, length - written));
      DurableFiles.writeFully(channel, part, fileOffset + written);
    }
  }

  private void writeHeader() throws IOException {
    byte[] header = encodeHeader(firstIndex, previousTerm, syncedLength, hasSuccessor);
    DurableFiles.writeFully(channel, ByteBuffer.wrap(header), 0);
    channel.force(false);
  }

  private static byte[] encodeHeader(
      long firstIndex, long previousTerm, int syncedLength, boolean hasSuccessor) {
    return Checksums.finishBlock(
        Checksums.startBlock(MAGIC)
            .writeLong(firstIndex)
            .writeLong(previousTerm)
            .writeInt(syncedLength)
            .writeBoolean(hasSuccessor));
  }
}
