package com.kavra.search.replication.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One file of a Ratis log.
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
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);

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
   * Returns the index of the last intact entry, or throws {@link CorruptLogException} if more than
   * a torn tail follows it. A tail is torn if it follows {@code acknowledgedIndex}, or, without
   * that, if it is one invalid record and then only zeros.
   */
  long verifyRecords(OptionalLong acknowledgedIndex) throws IOException {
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
    byte[] content = UnreadableLogException.readFile(file);
    List<LogEntry> entries = new ArrayList<>();
    for (int offset = HEADER.length;
        offset < content.length && isIntact(content, offset, findRecordEnd(content, offset));
        offset = (int) findRecordEnd(content, offset)) {
      BinaryReader reader = new BinaryReader(content, offset, content.length - offset);
      entries.add(RatisEntryDecoder.decodeEntry(reader.readByteArray()));
    }
    return entries;
  }

  /** Returns {@code offset} if no valid length is stored there. */
  private static long findRecordEnd(byte[] content, int offset) {
    BinaryReader reader = new BinaryReader(content, offset, content.length - offset);
    try {
      long bodyLength = reader.readVarInt();
      return bodyLength < 0
          ? offset
          : bodyLength + content.length - reader.getRemainingBytes() + Integer.BYTES;
    } catch (IndexOutOfBoundsException _) {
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
}
