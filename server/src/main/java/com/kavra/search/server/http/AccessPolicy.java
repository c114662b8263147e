package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may talk to the node.
 *
 * <p>A web page on another origin is always refused: by {@code Origin} and {@code Sec-Fetch-Site},
 * and by the absence of CORS headers. DNS rebinding makes such a page look same-origin, but it
 * cannot supply an API key and must use a public DNS name. So a node without keys also requires a
 * {@code Host} that no outsider can control.
 *
 * @param apiKeys null if every caller is an administrator
 * @param allowedHosts names accepted besides IP addresses and names without a dot
 */
public record AccessPolicy(@Nullable ApiKeys apiKeys, Set<String> allowedHosts) {
  /** The policy of a node on loopback without keys. */
  public static final AccessPolicy LOCAL = new AccessPolicy(null, Set.of());

  private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final AsciiString SEC_FETCH_DEST = AsciiString.cached("sec-fetch-dest");

  public AccessPolicy {
    allowedHosts =
        allowedHosts.stream()
            .map(host -> host.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the caller, or fails with 401 or 403. */
  public Caller admit(HttpRequest request) {
    HttpHeaders headers = request.headers();
    String host = headers.get(HttpHeaderNames.HOST, "");
    checkOrigin(request, host);
    if (apiKeys != null) {
      return apiKeys.authenticate(headers.get(HttpHeaderNames.AUTHORIZATION));
    }
    checkHost(host);
    return Caller.ANONYMOUS_ADMIN;
  }

  private static void checkOrigin(HttpRequest request, String host) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    String site = request.headers().get(SEC_FETCH_SITE);
    boolean isAllowed;
    if (site != null) {
      // Following a link to the console is allowed: the linking page cannot read the result.
      isAllowed =
          site.equals("same-origin")
              || site.equals("none")
              || (request.method().equals(HttpMethod.GET)
                  && "document".equals(request.headers().get(SEC_FETCH_DEST)));
    } else {
      isAllowed =
          origin == null
              || origin.equalsIgnoreCase("http://" + host)
              || origin.equalsIgnoreCase("https://" + host);
    }
    if (!isAllowed) {
      throw ErrorType.FORBIDDEN.createException("requests from another origin are not allowed");
    }
  }

  private void checkHost(String host) {
    int colonIndex = host.lastIndexOf(':');
    String name = colonIndex > host.lastIndexOf(']') ? host.substring(0, colonIndex) : host;
    if (name.indexOf('.') >= 0
        && !NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name)
        && !allowedHosts.contains(name.toLowerCase(Locale.ROOT))) {
      throw ErrorType.FORBIDDEN.createException(
          "host [%s] is not allowed on a node without API keys: use its IP address, or add the name"
              + " to [http.allowed_hosts]",
          name);
    }
  }
}
