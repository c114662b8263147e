package com.kavra.search.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.server.http.connection.HttpServer;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP client that sends exactly the given bytes, to a server that the test started. */
public final class RawConnection implements AutoCloseable {
  public record Response(int status, Map<String, String> headers, String body) {}

  private final Socket socket;
  private final InputStream input;

  public RawConnection(HttpServer server) throws IOException {
    this(new Socket(server.getAddress().getAddress(), server.getAddress().getPort()));
  }

  public RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(20_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Returns a request head; it has a {@code Host} of localhost unless {@code headers} has one. */
  public static String formatHead(String methodAndUri, String... headers) {
    String lines = String.join("\r\n", headers) + (headers.length == 0 ? "" : "\r\n");
    String host = lines.contains("Host:") ? "" : "Host: localhost\r\n";
    return methodAndUri + " HTTP/1.1\r\n" + host + lines + "\r\n";
  }

  public static String formatJsonRequest(String methodAndUri, String body) {
    return formatHead(
            methodAndUri, "Content-Type: application/json", "Content-Length: " + body.length())
        + body;
  }

  public RawConnection send(String text) throws IOException {
    return send(text.getBytes(UTF_8));
  }

  public RawConnection send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  public Response readResponse() throws IOException {
    Response head = readHead();
    int length = Integer.parseInt(head.headers().getOrDefault("content-length", "0"));
    return new Response(head.status(), head.headers(), new String(input.readNBytes(length), UTF_8));
  }

  public Response readHead() throws IOException {
    int status =
        Integer.parseInt(readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length()));
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    return new Response(status, headers, "");
  }

  public boolean isClosedByServer() throws IOException {
    return input.read() < 0;
  }

  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.write(next);
    }
    return line.toString(ISO_8859_1).strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
