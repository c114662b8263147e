package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request line and headers that passed every check which needs no body. A refused request
 * therefore never has its body stored.
 *
 * @param bodyLength the declared length, or -1 for a chunked body
 */
public record RequestHead(
    Caller caller,
    String method,
    RequestTarget target,
    Router.Endpoint endpoint,
    long bodyLength,
    boolean isGzip,
    TraceHeaders trace) {

  /** Accepted everywhere. {@code human} and {@code error_trace} change nothing here. */
  private static final Set<String> COMMON_PARAMETERS =
      Set.of("pretty", "filter_path", "human", "error_trace");

  private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([^/?]+)/?(.*)");

  /** Authenticates, routes and validates {@code request}, or fails with a 4xx. */
  public static RequestHead check(HttpRequest request, Router router, HttpServerConfig config) {
    convertToOriginForm(request);
    Caller caller =
        router.isPublic(request.uri()) ? Caller.UNAUTHENTICATED : config.access().admit(request);
    String method = request.method().name();
    RequestTarget target = RequestTarget.parse(request.uri());
    Router.Endpoint endpoint = router.resolve(method, target);
    Route route = endpoint.route();
    checkAccess(caller, method, target, endpoint);
    for (String name : target.parameters().keySet()) {
      if (!route.parameters().contains(name) && !COMMON_PARAMETERS.contains(name)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "request [%s] contains unrecognized parameter: [%s]", target.path(), name);
      }
    }
    long bodyLength =
        HttpUtil.isTransferEncodingChunked(request) ? -1 : HttpUtil.getContentLength(request, 0L);
    if (bodyLength > config.limits().maxBodyBytes()) {
      throw RequestBody.rejectSize(config.limits().maxBodyBytes());
    }
    HttpHeaders headers = request.headers();
    if (bodyLength != 0 && route.acceptsBody()) {
      checkContentType(headers.get(HttpHeaderNames.CONTENT_TYPE));
    }
    boolean isGzip = isGzip(headers.get(HttpHeaderNames.CONTENT_ENCODING));
    return new RequestHead(
        caller, method, target, endpoint, bodyLength, isGzip, TraceHeaders.readHeaders(headers));
  }

  /**
   * Returns this head with the rights that its key has now, or fails with 401 or 403. A client can
   * delay the start of a request for long after its head.
   */
  public RequestHead checkKeyAgain(AccessPolicy access) {
    if (access.apiKeys() == null || caller.keyDigest() == null) {
      return this;
    }
    Caller currentCaller = access.apiKeys().getCaller(caller.keyDigest());
    checkAccess(currentCaller, method, target, endpoint);
    return new RequestHead(currentCaller, method, target, endpoint, bodyLength, isGzip, trace);
  }

  private static void checkAccess(
      Caller caller, String method, RequestTarget target, Router.Endpoint endpoint) {
    Role requiredRole = endpoint.route().role();
    if (!caller.role().includes(requiredRole)) {
      throw ErrorType.FORBIDDEN.createException(
          "[%s %s] requires an API key with role [%s], got [%s]",
          method, target.path(), formatRole(requiredRole), formatRole(caller.role()));
    }
    if (caller.isLimited() && !endpoint.isScoped()) {
      throw ErrorType.FORBIDDEN.createException(
          "[%s %s] requires an API key that is not limited to indices", method, target.path());
    }
  }

  /** Returns whether the request changes nothing, so that it may run beside others like it. */
  public boolean isReadOnly() {
    return Role.SEARCH.includes(endpoint.route().role());
  }

  /** Returns the value of {@code {index}} in the path, if the path has one. */
  public @Nullable String findIndexExpression() {
    int index = endpoint.template().indexOf("{index}");
    return index < 0 ? null : target.segments().get(index);
  }

  public boolean isAdministrative() {
    return endpoint.route().role() == Role.ADMIN;
  }

  /** The authority of an absolute target replaces the {@code Host} header (RFC 9112, 3.2.2). */
  private static void convertToOriginForm(HttpRequest request) {
    if (request.uri().startsWith("/")) {
      return;
    }
    Matcher matcher = ABSOLUTE_TARGET.matcher(request.uri());
    if (matcher.matches()) {
      request.setUri("/" + matcher.group(2)).headers().set(HttpHeaderNames.HOST, matcher.group(1));
    }
  }

  private static String formatRole(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  /** An HTML form cannot send these types, which is a second defence against other origins. */
  private static void checkContentType(@Nullable String contentType) {
    if (contentType == null) {
      throw ErrorType.UNSUPPORTED_CONTENT_TYPE.createException(
          "Content-Type header is missing; send [Content-Type: application/json]");
    }
    int parameterIndex = contentType.indexOf(';');
    String mediaType = parameterIndex < 0 ? contentType : contentType.substring(0, parameterIndex);
    switch (mediaType.strip().toLowerCase(Locale.ROOT)) {
      case "application/json",
          "application/x-ndjson",
          "application/vnd.opensearch+json",
          "application/vnd.opensearch+x-ndjson" -> {}
      default ->
          throw ErrorType.UNSUPPORTED_CONTENT_TYPE.createException(
              "Content-Type header [%s] is not supported; send [Content-Type: application/json]",
              contentType);
    }
  }

  private static boolean isGzip(@Nullable String encoding) {
    if (encoding == null || encoding.equalsIgnoreCase("identity")) {
      return false;
    }
    if (!encoding.equalsIgnoreCase("gzip")) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Content-Encoding [%s] is not supported; use gzip", encoding);
    }
    return true;
  }
}
