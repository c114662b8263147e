package com.kavra.search.server.http.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.memory.HeapAccounts;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class ConnectionMemoryTest {
  private final HeapAccounts heap = HeapAccounts.createForHeap(256 << 20);
  private final ConnectionMemory memory = new ConnectionMemory(heap.connections);

  @Test
  void smallestHeapTakesAllPlainConnectionsButNotAsManyWithTls() {
    memory.addConnection(new EmbeddedChannel(), 20_000 * 4096);
    assertThat(memory.isFull()).isFalse();

    EmbeddedChannel channel = new EmbeddedChannel();
    memory.addConnection(channel, 20_000 * 12_288);
    assertThat(memory.isFull()).isTrue();

    channel.close();
    assertThat(memory.isFull()).isFalse();
  }

  @Test
  void fullHeapStillTakesTwoThousandConnections() {
    heap.columns.setUsedBytes(256 << 20);

    memory.addConnection(new EmbeddedChannel(), 2000 * 4096);
    assertThat(memory.isFull()).isFalse();

    memory.addConnection(new EmbeddedChannel(), 100 * 4096);
    assertThat(memory.isFull()).isTrue();
  }

  @Test
  void runningRequestsKeepOutNoConnection() {
    memory.addConnection(new EmbeddedChannel(), 2200 * 4096);

    heap.parsing.addBytes(256 << 20);

    assertThat(memory.isFull()).isFalse();
  }
}
