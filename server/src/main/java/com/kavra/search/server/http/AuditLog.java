package com.kavra.search.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.codec.Json;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs an administrative request when it starts, so that a crash cannot hide it, and again with its
 * status. The client's text is quoted as JSON, so it cannot forge a line.
 */
final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_BODY_BYTES = 4096;

  private AuditLog() {}

  static void logRequest(RequestHead head, Channel channel, byte[] body) {
    String text = new String(body, 0, Math.min(body.length, MAX_BODY_BYTES), UTF_8);
    LOGGER.info("Received {} body={}", describeRequest(head, channel), quoteText(text));
  }

  static void logResponse(RequestHead head, Channel channel, int status) {
    LOGGER.info("Answered {} status={}", describeRequest(head, channel), status);
  }

  private static String describeRequest(RequestHead head, Channel channel) {
    return "%s %s caller=%s address=%s"
        .formatted(
            head.method(),
            quoteText(head.target().path()),
            quoteText(head.caller().name()),
            NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress()));
  }

  private static String quoteText(String text) {
    return Json.MAPPER.writeValueAsString(text);
  }
}
