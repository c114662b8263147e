package com.kavra.search.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.testing.SmallHeapProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A large frame needs no heap beyond that of its decoded value. */
final class LargeFrameTest {
  private static final int HEAP_MEBIBYTES = 96;

  @Test
  void responseOfHalfTheHeapIsSentAndDecoded() throws Exception {
    SmallHeapProcess.runMain(LargeResponse.class, HEAP_MEBIBYTES);
  }

  static final class LargeResponse {
    private static final int SOURCE_BYTES = 100_000;
    private static final int SOURCE_COUNT = (HEAP_MEBIBYTES << 19) / SOURCE_BYTES;
    private static final MessageType<Integer, List<byte[]>> FETCH =
        new MessageType<>(
            "fetch",
            Codec.of(BinaryWriter::writeVarInt, BinaryReader::readVarInt),
            Codec.of(
                (writer, sources) -> writer.writeList(sources, BinaryWriter::writeByteArray),
                reader -> reader.readList(BinaryReader::readByteArray)));

    static void main() throws IOException {
      InetSocketAddress serverAddress = NettyTransportTest.findFreeAddress();
      try (NettyTransport server = startTransport(1, serverAddress);
          NettyTransport client = startTransport(2, NettyTransportTest.findFreeAddress())) {
        server.register(
            FETCH,
            (_, count) -> completedFuture(Collections.nCopies(count, new byte[SOURCE_BYTES])));
        client.setAddress(server.getLocalNodeId(), serverAddress);

        List<byte[]> sources =
            client.send(server.getLocalNodeId(), FETCH, SOURCE_COUNT, Duration.ofMinutes(1)).join();

        assertThat(sources).hasSize(SOURCE_COUNT).allMatch(source -> source.length == SOURCE_BYTES);
      }
    }

    private static NettyTransport startTransport(int nodeNumber, InetSocketAddress address)
        throws IOException {
      return NettyTransport.start(new NodeId(nodeNumber), address, address, null, 2);
    }
  }
}
