package com.kavra.search.server.rest.job;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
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
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** {@code source.remote} of a reindex. No error or description quotes its credentials. */
final class RemoteConnection {
  private static final String DEFAULT_TIMEOUT = "30s";
  private static final Map<String, Integer> DEFAULT_PORTS = Map.of("http", 80, "https", 443);
  private static final Set<String> KEYS =
      Set.of("host", "username", "password", "socket_timeout", "connect_timeout");

  private final URI baseUri;
  private final InetSocketAddress address;
  private final Duration connectTimeout;
  private final Duration responseTimeout;
  private final @Nullable String encodedCredentials;
  private final List<String> secrets;

  private RemoteConnection(Map<String, String> fields) {
    checkArgument(
        KEYS.containsAll(fields.keySet())
            && fields.containsKey("username") == fields.containsKey("password"));
    baseUri = URI.create(CharMatcher.is('/').trimTrailingFrom(fields.getOrDefault("host", "")));
    Integer defaultPort = DEFAULT_PORTS.get(Strings.nullToEmpty(baseUri.getScheme()));
    checkArgument(
        defaultPort != null && baseUri.getRawQuery() == null && baseUri.getRawFragment() == null);
    // Also refuses credentials whose slash would make them a part of the path.
    checkArgument(baseUri.toString().indexOf('@') < 0);
    address =
        InetSocketAddress.createUnresolved(
            baseUri.getHost(), baseUri.getPort() < 0 ? defaultPort : baseUri.getPort());
    connectTimeout = parseTimeout(fields, "connect_timeout");
    responseTimeout = parseTimeout(fields, "socket_timeout");
    encodedCredentials =
        fields.containsKey("username")
            ? Base64.getEncoder()
                .encodeToString(
                    (fields.get("username") + ":" + fields.get("password")).getBytes(UTF_8))
            : null;
    secrets =
        encodedCredentials == null
            ? List.of()
            : List.of(
                encodedCredentials,
                fields.getOrDefault("username", ""),
                fields.getOrDefault("password", ""));
  }

  static RemoteConnection read(JsonCursor cursor) {
    try {
      Map<String, String> fields = new HashMap<>();
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        fields.put(key, cursor.readString());
      }
      return new RemoteConnection(fields);
    } catch (KavraException | JacksonException | IllegalArgumentException _) {
      // Each of these may quote the input.
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[remote] must have a [host] of the form http(s)://host:port without credentials, and may have [username] with [password], and a positive [socket_timeout] and [connect_timeout]");
    }
  }

  /** Throws a 400 unless the unresolved addresses {@code allowlist} include the host. */
  void checkAllowed(List<InetSocketAddress> allowlist) {
    if (!allowlist.contains(address)) {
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

  HttpRequest createRequest(String method, String path, ObjectNode body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUri + path))
            .timeout(responseTimeout)
            .header("content-type", "application/json")
            .method(
                method,
                HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
    return (encodedCredentials == null
            ? request
            : request.header("authorization", "Basic " + encodedCredentials))
        .build();
  }

  /** Returns a text of the remote cluster, unless it repeats a credential. */
  String redactText(String text) {
    return secrets.stream().anyMatch(text::contains) ? "[redacted]" : text;
  }

  private static Duration parseTimeout(Map<String, String> fields, String key) {
    Duration timeout = TimeValues.parse(key, fields.getOrDefault(key, DEFAULT_TIMEOUT));
    checkArgument(timeout.isPositive());
    return timeout;
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
