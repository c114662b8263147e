package com.kavra.search.transport;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts what a node has sent to other nodes. Thread-safe. */
public final class MessageCounts {
  /** The requests, responses and one-way messages of one type. */
  public record TypeCounts(LongAdder messageCount, LongAdder byteCount) {}

  private final Map<String, TypeCounts> countsByTypeName = new ConcurrentHashMap<>();
  private final LongAdder socketWriteCount = new LongAdder();

  public Map<String, TypeCounts> getCountsByTypeName() {
    return Collections.unmodifiableMap(countsByTypeName);
  }

  /** Returns the number of writes to sockets, each of which carries one or more messages. */
  public long getSocketWriteCount() {
    return socketWriteCount.sum();
  }

  void recordMessage(String typeName, int sizeBytes) {
    TypeCounts counts =
        countsByTypeName.computeIfAbsent(
            typeName, _ -> new TypeCounts(new LongAdder(), new LongAdder()));
    counts.messageCount.increment();
    counts.byteCount.add(sizeBytes);
  }

  void recordSocketWrite() {
    socketWriteCount.increment();
  }
}
