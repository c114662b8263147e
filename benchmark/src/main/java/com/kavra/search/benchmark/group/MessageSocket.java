package com.kavra.search.benchmark.group;

import com.kavra.search.benchmark.http.Json;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.JsonNode;

/** A blocking connection that carries one JSON value a line. Confined to one thread. */
final class MessageSocket implements Closeable {
  private final Socket socket;
  private final BufferedReader reader;

  MessageSocket(Socket socket) throws IOException {
    this.socket = socket;
    this.reader =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
    socket.setTcpNoDelay(true);
  }

  void sendMessage(Object message) throws IOException {
    socket
        .getOutputStream()
        .write((Json.MAPPER.writeValueAsString(message) + '\n').getBytes(StandardCharsets.UTF_8));
  }

  JsonNode receiveMessage() throws IOException {
    String line = reader.readLine();
    if (line == null) {
      throw new EOFException(socket.getRemoteSocketAddress() + " closed the connection");
    }
    return Json.MAPPER.readTree(line);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
