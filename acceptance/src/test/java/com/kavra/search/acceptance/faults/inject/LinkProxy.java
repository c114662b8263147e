package com.kavra.search.acceptance.faults.inject;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Forwards the TCP connections from one node to another. While a direction is blocked its bytes are
 * held, as TCP holds them during packet loss, and they arrive late when it reopens. Thread-safe.
 */
final class LinkProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 * 1024;
  private static final int BLOCKED_POLL_MILLIS = 10;

  private final ServerSocket serverSocket = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final InetSocketAddress targetAddress;
  private final BooleanSupplier isRequestBlocked;
  private final BooleanSupplier isResponseBlocked;
  private volatile Duration delay = Duration.ZERO;

  LinkProxy(
      InetSocketAddress listenAddress,
      InetSocketAddress targetAddress,
      BooleanSupplier isRequestBlocked,
      BooleanSupplier isResponseBlocked)
      throws IOException {
    this.targetAddress = targetAddress;
    this.isRequestBlocked = isRequestBlocked;
    this.isResponseBlocked = isResponseBlocked;
    serverSocket.bind(listenAddress);
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Raises the delay. Lowering it could reorder bytes. */
  void setDelay(Duration newDelay) {
    delay = newDelay;
  }

  /** Closes the current connections, and drops the bytes that they hold. */
  void resetConnections() {
    sockets.forEach(this::closeSocket);
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    resetConnections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = serverSocket.accept();
        Thread.startVirtualThread(() -> connectToTarget(source));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void connectToTarget(Socket source) {
    Socket target = new Socket();
    sockets.add(source);
    sockets.add(target);
    try {
      target.connect(targetAddress);
    } catch (IOException _) {
      closeSocket(source);
      closeSocket(target);
      return;
    }
    Thread.startVirtualThread(() -> forwardBytes(source, target, isRequestBlocked));
    forwardBytes(target, source, isResponseBlocked);
  }

  private void forwardBytes(Socket from, Socket to, BooleanSupplier isBlocked) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (ScheduledExecutorService delayedWriter =
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
      to.setTcpNoDelay(true);
      InputStream input = from.getInputStream();
      while (true) {
        int length = input.read(buffer);
        while (isBlocked.getAsBoolean() && !to.isClosed()) {
          Thread.sleep(BLOCKED_POLL_MILLIS);
        }
        if (length < 0) {
          return;
        }
        if (delay.isZero()) {
          to.getOutputStream().write(buffer, 0, length);
        } else {
          ByteSource bytes = ByteSource.wrap(Arrays.copyOf(buffer, length));
          var _ =
              delayedWriter.schedule(
                  () -> bytes.copyTo(to.getOutputStream()), delay.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    } catch (IOException | InterruptedException _) {
      // A node died or the connection was reset. Closing the destination passes that on.
    } finally {
      closeSocket(to);
    }
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is released even if close fails.
    }
  }
}
