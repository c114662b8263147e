package com.kavra.search.server.console;

import com.google.common.io.Resources;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Serves the console's static files. The page gets its data from the REST API. */
public final class ConsoleRoutes {
  /** Listing text could not run as script even if the page failed to treat it as text. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " frame-ancestors 'none'; form-action 'none'; base-uri 'none'";

  private ConsoleRoutes() {}

  public static void register(Router router) {
    registerFile(router, "/_kavra/console", "console.html", "text/html");
    registerFile(router, "/_kavra/console/console.css", "console.css", "text/css");
    registerFile(router, "/_kavra/console/console.js", "console.js", "text/javascript");
  }

  private static void registerFile(Router router, String path, String fileName, String mediaType) {
    RestResponse response =
        RestResponse.ofBytes(200, mediaType + "; charset=utf-8", readResource(fileName))
            .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
            .withHeader("cache-control", "no-cache");
    router.register(Route.of(Role.SEARCH, "GET", path), _ -> response.toFuture());
  }

  private static byte[] readResource(String fileName) {
    try {
      return Resources.toByteArray(Resources.getResource(ConsoleRoutes.class, fileName));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
