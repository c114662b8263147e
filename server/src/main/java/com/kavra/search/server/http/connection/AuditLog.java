package com.kavra.search.server.http.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.Caller;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.RequestTarget;
import com.kavra.search.server.http.Role;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs an administrative request when it starts, so that a crash cannot hide it, and again with its
 * status. The client's text is quoted as JSON, so it cannot forge a line.
 */
final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_BODY_BYTES = 4096;

  private static final int MAX_REFUSED_PATH_CHARS = 200;
  private static final int MAX_REFUSAL_LINES_PER_SECOND = 10;

  /**
   * A caller that is no administrator must not be able to fill the disk. There is one for each key.
   */
  private static final Map<String, RateLimiter> REFUSAL_LIMITERS = new ConcurrentHashMap<>();

  /** Other engines take S3 credentials in a request, as settings or in the endpoint's URL. */
  private static final Pattern CREDENTIALS =
      Pattern.compile(
          "(?i)((?:access_?key|secret_?key|session_?token|endpoint)\\w*[\"']?\\s*:\\s*+)"
              // A string, or the usual mistakes: single quotes, an array, or no quotes.
              + "(?:\"(?:[^\"\\\\]++|\\\\.)*+\"?|'[^']*'?|\\[[^\\]]*\\]?|[^{,}]+)");

  private AuditLog() {}

  /**
   * Logs {@code request}, which was refused before it started, if it names an administrative route.
   */
  static void logRefusal(HttpRequest request, ServerContext server, Channel channel, int status) {
    RequestTarget target;
    try {
      target = RequestTarget.parse(request.uri());
      if (server.router().resolve(request.method().name(), target).route().role() != Role.ADMIN) {
        return;
      }
    } catch (KavraException _) {
      return;
    }
    Caller caller;
    try {
      caller = server.config().access().admit(request);
    } catch (KavraException _) {

      caller = Caller.UNAUTHENTICATED;
    }
    logRefusal(request.method().name(), target, caller, channel, status);
  }

  /** Logs a request that was refused after its head had passed, if it is administrative. */
  static void logRefusal(RequestHead head, Channel channel, int status) {
    if (head.isAdministrative()) {
      logRefusal(head.method(), head.target(), head.caller(), channel, status);
    }
  }

  private static void logRefusal(
      String method, RequestTarget target, Caller caller, Channel channel, int status) {
    if (REFUSAL_LIMITERS
        .computeIfAbsent(caller.name(), _ -> RateLimiter.create(MAX_REFUSAL_LINES_PER_SECOND))
        .tryAcquire()) {
      String path = Ascii.truncate(target.path(), MAX_REFUSED_PATH_CHARS, "...");
      LOGGER.info("Refused {} status={}", describeRequest(method, path, caller, channel), status);
    }
  }

  static void logRequest(RequestHead head, Channel channel, byte[] body) {
    String text = new String(body, 0, Math.min(body.length, MAX_BODY_BYTES), UTF_8);
    LOGGER.info(
        "Received {} body={}",
        describeRequest(head, channel),
        quoteText(CREDENTIALS.matcher(text).replaceAll("$1\"[omitted]\"")));
  }

  static void logResponse(RequestHead head, Channel channel, int status) {
    LOGGER.info("Answered {} status={}", describeRequest(head, channel), status);
  }

  private static String describeRequest(RequestHead head, Channel channel) {
    return describeRequest(head.method(), head.target().path(), head.caller(), channel);
  }

  private static String describeRequest(
      String method, String path, Caller caller, Channel channel) {
    return "%s %s caller=%s address=%s"
        .formatted(
            method,
            quoteText(path),
            quoteText(caller.name()),
            NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress()));
  }

  private static String quoteText(String text) {
    return Json.MAPPER.writeValueAsString(text);
  }
}
