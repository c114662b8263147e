package com.kavra.search.replication.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.log.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decodes the Protocol Buffers message {@code LogEntryProto} of Ratis 3.3. */
final class RatisEntryDecoder {
  private static final int ENTRY_TERM = 1;
  private static final int ENTRY_INDEX = 2;
  private static final int ENTRY_DATA = 3;
  private static final int ENTRY_CONFIGURATION = 4;
  private static final int DATA_PAYLOAD = 1;
  private static final int CONFIGURATION_PEERS = 1;
  private static final int CONFIGURATION_OLD_PEERS = 2;
  private static final int PEER_ID = 1;

  /** The fields of a message, by their numbers. */
  private record Message(Map<Integer, Long> numbers, ListMultimap<Integer, byte[]> byteStrings) {
    private static final int WIRE_TYPE_VARINT = 0;
    private static final int WIRE_TYPE_BYTES = 2;

    static Message parse(byte[] bytes) {
      Message message = new Message(new HashMap<>(), ArrayListMultimap.create());
      for (BinaryReader reader = new BinaryReader(bytes); reader.getRemainingBytes() > 0; ) {
        int tag = reader.readVarInt();
        switch (tag & 7) {
          case WIRE_TYPE_VARINT -> message.numbers.put(tag >> 3, reader.readVarLong());
          case WIRE_TYPE_BYTES -> message.byteStrings.put(tag >> 3, reader.readByteArray());
          default -> throw new CorruptLogException("a Ratis entry has the unknown tag " + tag);
        }
      }
      return message;
    }

    long getNumber(int field) {
      return numbers.getOrDefault(field, 0L);
    }

    byte[] getBytes(int field) {
      return byteStrings.containsKey(field) ? byteStrings.get(field).getLast() : new byte[0];
    }
  }

  private RatisEntryDecoder() {}

  /**
   * Ratis counts indexes from 0. Its joint configuration becomes the union of the old and the new
   * voters: these differ by one node, so the union is one of the two sets, and what both have
   * committed is committed under it.
   */
  static LogEntry decodeEntry(byte[] bytes) {
    Message entry = Message.parse(bytes);
    long term = entry.getNumber(ENTRY_TERM);
    long index = entry.getNumber(ENTRY_INDEX) + 1;
    if (!entry.byteStrings.containsKey(ENTRY_CONFIGURATION)) {
      return new LogEntry.Data(
          term, index, Message.parse(entry.getBytes(ENTRY_DATA)).getBytes(DATA_PAYLOAD));
    }
    Message configuration = Message.parse(entry.getBytes(ENTRY_CONFIGURATION));
    List<NodeId> voters =
        Stream.of(CONFIGURATION_PEERS, CONFIGURATION_OLD_PEERS)
            .flatMap(field -> configuration.byteStrings.get(field).stream())
            .map(peer -> NodeId.parse(new String(Message.parse(peer).getBytes(PEER_ID), UTF_8)))
            .distinct()
            .toList();
    return new LogEntry.Configuration(term, index, voters);
  }
}
