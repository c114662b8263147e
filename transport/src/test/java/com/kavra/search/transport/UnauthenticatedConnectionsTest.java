package com.kavra.search.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.transport.UnauthenticatedConnections.Registration;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class UnauthenticatedConnectionsTest {
  private static final int LIMIT_BYTES = 1 << 20;

  private final UnauthenticatedConnections connections =
      new UnauthenticatedConnections(LIMIT_BYTES);

  private record Connection(EmbeddedChannel channel, Registration registration, int heldBytes) {}

  @Test
  void openConnectionsHoldAtMostTheLimitAndTheNewestStaysOpen() {
    Random random = new Random(1);
    List<Connection> opened = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      opened.add(openConnection(random.nextInt(40_000), random.nextInt(2) * 100_000));

      assertThat(opened.getLast().channel().isOpen()).isTrue();
      assertThat(
              opened.stream()
                  .filter(connection -> connection.channel().isOpen())
                  .mapToLong(Connection::heldBytes)
                  .sum())
          .isLessThanOrEqualTo(LIMIT_BYTES);
      if (random.nextInt(4) == 0) {
        opened.get(random.nextInt(opened.size())).channel().close();
      }
    }
  }

  @Test
  void authenticatedAndClosedConnectionsTakeNoMemory() {
    Connection waiting = openConnection(1000, 0);
    Connection authenticated = openConnection(1000, 0);
    authenticated.registration().markAuthenticated();

    for (int i = 0; i < 100; i++) {
      openConnection(30_000, 0).registration().markAuthenticated();
      openConnection(30_000, 0).channel().close();
    }
    assertThat(waiting.channel().isOpen()).isTrue();

    for (int i = 0; i < 100; i++) {
      openConnection(30_000, 0);
    }
    assertThat(waiting.channel().isOpen()).isFalse();
    assertThat(authenticated.channel().isOpen()).isTrue();
  }

  private Connection openConnection(int inputBytes, int decodedBytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    Registration registration = connections.registerChannel(channel);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[inputBytes]));
    registration.setDecodedBytes(decodedBytes);
    return new Connection(channel, registration, inputBytes + decodedBytes);
  }
}
