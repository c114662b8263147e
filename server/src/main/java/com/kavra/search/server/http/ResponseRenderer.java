package com.kavra.search.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Turns a {@link RestResponse} into a Netty response whose content is a pooled buffer. */
final class ResponseRenderer {
  private static final AsciiString JSON_TYPE =
      AsciiString.cached("application/json; charset=UTF-8");
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  /** Reformats a response without rounding the numbers of {@code _source}. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private ResponseRenderer() {}

  /** Renders {@code response} as the request's {@code pretty} and {@code filter_path} ask. */
  static FullHttpResponse render(
      RestResponse response, Map<String, String> parameters, ByteBufAllocator allocator) {
    ByteBuf content;
    CharSequence contentType;
    switch (response.body()) {
      case RestResponse.BytesBody body -> {
        content = Unpooled.wrappedBuffer(body.bytes());
        contentType = body.contentType();
      }
      case RestResponse.JsonBody body -> {
        content =
            reformat(
                writeJson(body, allocator.ioBuffer(response.expectedBytes())),
                response.status(),
                parameters);
        contentType = JSON_TYPE;
      }
    }
    FullHttpResponse rendered =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), content);
    rendered
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes())
        .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    response.headers().forEach(rendered.headers()::add);
    return rendered;
  }

  private static ByteBuf writeJson(RestResponse.JsonBody body, ByteBuf content) {
    OutputStream output = new ByteBufOutputStream(content);
    try (JsonGenerator json = MAPPER.createGenerator(output)) {
      body.writeTo(json);
    } catch (RuntimeException | OutOfMemoryError e) {
      content.release();
      throw e;
    }
    return content;
  }

  private static ByteBuf reformat(ByteBuf content, int status, Map<String, String> parameters) {
    boolean isPretty = !parameters.getOrDefault("pretty", "false").equals("false");
    String filterPath = status < 400 ? parameters.getOrDefault("filter_path", "") : "";
    if (!isPretty && filterPath.isEmpty()) {
      return content;
    }
    InputStream input = new ByteBufInputStream(content, /* releaseOnClose= */ true);
    JsonNode tree = MAPPER.readTree(input);
    if (!filterPath.isEmpty()) {
      tree = FilterPath.apply(filterPath, tree);
    }
    return isPretty
        ? Unpooled.wrappedBuffer(
            MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(tree), new byte[] {'\n'})
        : Unpooled.wrappedBuffer(MAPPER.writeValueAsBytes(tree));
  }
}
