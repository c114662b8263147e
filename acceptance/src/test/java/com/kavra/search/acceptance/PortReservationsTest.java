package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PortReservationsTest {
  @Test
  void neitherHttpNorTransportPortsAreReservedTwice(@TempDir Path directory) {
    var reservations = new PortReservations(directory.resolve("ports.lock"));
    assertThat(reservations.tryReservePorts(15_181, 4)).isTrue();

    assertThat(reservations.tryReservePorts(15_184, 3)).isFalse();
    assertThat(reservations.tryReservePorts(14_181, 3)).isFalse();
    assertThat(reservations.tryReservePorts(16_181, 3)).isFalse();
    assertThat(reservations.tryReservePorts(14_178, 3)).isTrue();
    assertThat(reservations.tryReservePorts(15_185, 3)).isTrue();
  }
}
