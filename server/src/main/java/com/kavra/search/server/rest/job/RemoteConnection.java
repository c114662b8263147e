package com.kavra.search.server.rest.job;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.TimeValues;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** {@code source.remote} of a reindex. No error or description quotes its credentials. */
final class RemoteConnection {
  private static final String DEFAULT_TIMEOUT = "30s";
  private static final Map<String, Integer> DEFAULT_PORTS = Map.of("http", 80, "https", 443);
  private static final Set<String> KEYS =
      Set.of("host", "username", "password", "socket_timeout", "connect_timeout");

  /** The error types of OpenSearch. No encoding changes these characters. */
  private static final Pattern ERROR_TYPE = Pattern.compile("[a-z_]{1,64}_exception");

  private final URI baseUri;
  private final HostAndPort address;
  private final Duration connectTimeout;
  private final Duration responseTimeout;
  private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** Any header may be a credential. */
  private final List<String> secrets;

  private RemoteConnection(Map<String, String> fields, Map<String, String> requestedHeaders) {
    checkArgument(
        KEYS.containsAll(fields.keySet())
            && fields.containsKey("username") == fields.containsKey("password"));
    baseUri = URI.create(CharMatcher.is('/').trimTrailingFrom(fields.getOrDefault("host", "")));
    Integer defaultPort = DEFAULT_PORTS.get(Strings.nullToEmpty(baseUri.getScheme()));
    checkArgument(
        defaultPort != null && baseUri.getRawQuery() == null && baseUri.getRawFragment() == null);
    // Also refuses credentials whose slash would make them a part of the path.
    checkArgument(baseUri.toString().indexOf('@') < 0);
    checkArgument(baseUri.getHost() != null);
    address =
        HostAndPort.fromParts(
            baseUri.getHost(), baseUri.getPort() < 0 ? defaultPort : baseUri.getPort());
    connectTimeout = parseTimeout(fields, "connect_timeout");
    responseTimeout = parseTimeout(fields, "socket_timeout");
    headers.putAll(requestedHeaders);
    if (fields.containsKey("username")) {
      checkArgument(!headers.containsKey("authorization"));
      byte[] credentials = (fields.get("username") + ":" + fields.get("password")).getBytes(UTF_8);
      headers.put("authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    secrets =
        Stream.concat(
                Stream.of(fields.getOrDefault("username", ""), fields.getOrDefault("password", "")),
                headers.values().stream())
            .filter(secret -> !secret.isEmpty())
            .toList();
    // The HTTP client refuses a line break in a header, and the headers that it sets itself.
    var _ = createRequest("GET", "/", null);
  }

  static RemoteConnection read(JsonCursor cursor) {
    try {
      Map<String, String> fields = new HashMap<>();
      Map<String, String> headers = new HashMap<>();
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        if (key.equals("headers")) {
          for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
            headers.put(name, cursor.readString());
          }
        } else {
          fields.put(key, cursor.readString());
        }
      }
      return new RemoteConnection(fields, headers);
    } catch (KavraException | JacksonException | IllegalArgumentException _) {
      // Each of these may quote the input.
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[remote] must have a [host] of the form http(s)://host:port without credentials, and may have [username] with [password], a positive [socket_timeout] and [connect_timeout], and [headers] with one line of text each, other than Host, Connection, Content-Length, Expect, Upgrade, or Authorization beside [username]");
    }
  }

  /** Throws a 400 unless the unresolved addresses {@code allowlist} include the host. */
  void checkAllowed(List<InetSocketAddress> allowlist) {
    if (!allowlist.contains(
        InetSocketAddress.createUnresolved(address.getHost(), address.getPort()))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[%s] not allowlisted in reindex.remote.allowlist", this);
    }
  }

  HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .followRedirects(HttpClient.Redirect.NEVER)
        .connectTimeout(connectTimeout)
        .build();
  }

  Duration getResponseTimeout() {
    return responseTimeout;
  }

  HttpRequest createRequest(String method, String path, @Nullable ObjectNode body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUri + path))
            .timeout(responseTimeout)
            .header("content-type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
    headers.forEach(request::setHeader);
    return request.build();
  }

  /**
   * Returns a text that may quote the remote cluster. That can repeat a credential in any encoding,
   * so with credentials or headers only an error type remains of it.
   */
  String redactText(String text) {
    if (headers.isEmpty()) {
      return text;
    }
    Matcher type = ERROR_TYPE.matcher(text);
    return type.find()
            && secrets.stream()
                .map(Ascii::toLowerCase)
                .noneMatch(secret -> type.group().contains(secret) || secret.contains(type.group()))
        ? type.group() + " [redacted]"
        : "[redacted]";
  }

  private static Duration parseTimeout(Map<String, String> fields, String key) {
    Duration timeout = TimeValues.parse(key, fields.getOrDefault(key, DEFAULT_TIMEOUT));
    checkArgument(timeout.isPositive());
    return timeout;
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
