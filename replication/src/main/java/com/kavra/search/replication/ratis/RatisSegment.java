package com.kavra.search.replication.ratis;

import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnreadableLogException;
import com.kavra.search.replication.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * One file of a Ratis log, which is checked before Ratis reads it. Ratis refuses a write that a
 * crash has torn, and reports damage like any other I/O error.
 *
 * <pre>
 * file:   "RaftLog1", records, preallocated zeros
 * record: body length as a varint, body, CRC-32C of both
 * </pre>
 *
 * @param previousIndex the index of the entry before its first, counted from 1
 * @param isOpen whether Ratis was appending to it
 */
record RatisSegment(Path file, long previousIndex, boolean isOpen) {
  private static final Pattern FILE_NAME =
      Pattern.compile("log_(?<open>inprogress_)?(?<index>[0-9]+)(-[0-9]+)?");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.UTF_8);

  /** Returns the segments below {@code directory}, oldest first. */
  static List<RatisSegment> listSegments(Path directory) throws IOException {
    List<RatisSegment> segments = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches()) {
          segments.add(
              new RatisSegment(
                  file, Long.parseLong(name.group("index")), name.group("open") != null));
        }
      }
    }
    segments.sort(Comparator.comparingLong(RatisSegment::previousIndex));
    return segments;
  }

  /**
   * Drops a torn tail, and returns the index of the last entry. A tail is torn if it follows {@code
   * acknowledgedIndex}, or, without that, if it is one invalid record and then only zeros.
   */
  long recoverRecords(OptionalLong acknowledgedIndex) throws IOException {
    byte[] content = UnreadableLogException.readFile(file);
    int writtenLength = content.length;
    while (writtenLength > 0 && content[writtenLength - 1] == 0) {
      writtenLength--;
    }
    int offset = Math.min(HEADER.length, writtenLength);
    if (!Arrays.equals(content, 0, offset, HEADER, 0, offset)) {
      throw new CorruptLogException("the header of " + file + " is damaged");
    }
    long lastIndex = previousIndex;
    while (offset < writtenLength) {
      long recordEnd = findRecordEnd(content, offset);
      if (!isIntact(content, offset, recordEnd)) {
        boolean isTorn =
            acknowledgedIndex.isPresent()
                ? lastIndex >= acknowledgedIndex.getAsLong()
                : recordEnd >= writtenLength;
        if (!isOpen || !isTorn) {
          throw new CorruptLogException("entry %d in %s is damaged".formatted(lastIndex + 1, file));
        }
        truncateFile(offset);
        break;
      }
      offset = (int) recordEnd;
      lastIndex++;
    }
    return lastIndex;
  }

  /** The name of a closed segment ends with its last index, counted from 0. */
  boolean mayEndAt(long lastIndex) {
    return isOpen || file.toString().endsWith("-" + (lastIndex - 1));
  }

  /** Returns the entries up to the first record that is not intact. */
  List<LogEntry> readEntries() throws IOException {
    return readRecords().stream().map(RatisIds::toEntry).toList();
  }

  /** Like {@link #readEntries}, in the library's own form. */
  List<LogEntryProto> readRecords() throws IOException {
    byte[] content = UnreadableLogException.readFile(file);
    List<LogEntryProto> entries = new ArrayList<>();
    for (int offset = HEADER.length;
        offset < content.length && isIntact(content, offset, findRecordEnd(content, offset));
        offset = (int) findRecordEnd(content, offset)) {
      CodedInputStream input =
          CodedInputStream.newInstance(content, offset, content.length - offset);
      entries.add(LogEntryProto.parseFrom(input.readByteBuffer()));
    }
    return entries;
  }

  /** Returns {@code offset} if no valid length is stored there. */
  private static long findRecordEnd(byte[] content, int offset) {
    CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
    try {
      long bodyLength = input.readRawVarint32();
      return bodyLength < 0
          ? offset
          : bodyLength + offset + input.getTotalBytesRead() + Integer.BYTES;
    } catch (IOException _) {
      return offset;
    }
  }

  private static boolean isIntact(byte[] content, int offset, long recordEnd) {
    int checksumOffset = (int) recordEnd - Integer.BYTES;
    return recordEnd > offset
        && recordEnd <= content.length
        && ByteBuffer.wrap(content).getInt(checksumOffset)
            == Crc32c.computeChecksum(content, offset, checksumOffset - offset);
  }

  private void truncateFile(int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(length).force(true);
    }
  }
}
