package com.kavra.search.server.http.response;

import com.kavra.search.server.http.RestResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.InputStream;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.json.JsonMapper;

/** Turns a {@link RestResponse} into a Netty response whose content is a pooled buffer. */
public final class ResponseRenderer {
  private static final AsciiString JSON_TYPE =
      AsciiString.cached("application/json; charset=UTF-8");
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  /** Reads only responses that it has written, whose size the memory budget bounds. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.threadLocalPool())
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  private ResponseRenderer() {}

  /** Renders an error, whose length is bounded. */
  public static FullHttpResponse renderError(RestResponse error, ByteBufAllocator allocator) {
    return render(error, Map.of(), allocator, _ -> {});
  }

  /**
   * Renders {@code response} as the request's {@code pretty} and {@code filter_path} ask.
   *
   * @param lengthCheck receives each length in bytes before the content grows to it, and may throw
   */
  public static FullHttpResponse render(
      RestResponse response,
      Map<String, String> parameters,
      ByteBufAllocator allocator,
      LongConsumer lengthCheck) {
    ByteBuf content;
    CharSequence contentType;
    switch (response.body()) {
      case RestResponse.BytesBody body -> {
        lengthCheck.accept(body.bytes().length);
        content = Unpooled.wrappedBuffer(body.bytes());
        contentType = body.contentType();
      }
      case RestResponse.JsonBody body -> {
        Supplier<ResponseBuffer> bufferFactory =
            () -> new ResponseBuffer(allocator, response.expectedBytes(), lengthCheck);
        content =
            reformatJson(
                writeJson(body, /* isPretty= */ false, bufferFactory.get()),
                response.status(),
                parameters,
                bufferFactory);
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

  private static ByteBuf writeJson(
      RestResponse.JsonBody body, boolean isPretty, ResponseBuffer buffer) {
    try (JsonGenerator json =
        isPretty
            ? MAPPER.writerWithDefaultPrettyPrinter().createGenerator(buffer)
            : MAPPER.createGenerator(buffer)) {
      body.writeTo(json);
      if (isPretty) {
        json.writeRaw('\n');
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      buffer.getContent().release();
      throw e;
    }
    return buffer.getContent();
  }

  private static ByteBuf reformatJson(
      ByteBuf content,
      int status,
      Map<String, String> parameters,
      Supplier<ResponseBuffer> bufferFactory) {
    boolean isPretty = !parameters.getOrDefault("pretty", "false").equals("false");
    String filterPath = status < 400 ? parameters.getOrDefault("filter_path", "") : "";
    if (!isPretty && filterPath.isEmpty()) {
      return content;
    }
    InputStream input = new ByteBufInputStream(content, /* releaseOnClose= */ true);
    try (JsonParser parser = MAPPER.createParser(input)) {
      return writeJson(
          json -> FilteredCopy.copyRoot(parser, FilterPath.parse(filterPath), json),
          isPretty,
          bufferFactory.get());
    }
  }
}
