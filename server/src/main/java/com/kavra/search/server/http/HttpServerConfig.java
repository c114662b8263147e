package com.kavra.search.server.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How the server listens.
 *
 * @param tls null for plain HTTP
 */
public record HttpServerConfig(
    InetSocketAddress address,
    AccessPolicy access,
    @Nullable HttpsCertificate tls,
    HttpLimits limits) {

  /** Returns a plain HTTP configuration with the limits for this JVM's heap. */
  public static HttpServerConfig of(InetSocketAddress address, AccessPolicy access) {
    return new HttpServerConfig(
        address, access, null, HttpLimits.forHeap(Runtime.getRuntime().maxMemory()));
  }

  /** Returns this configuration with HTTPS, from a PEM certificate chain and PKCS #8 key. */
  public HttpServerConfig withHttps(Path certificateFile, Path keyFile) throws IOException {
    return new HttpServerConfig(
        address, access, new HttpsCertificate(certificateFile, keyFile), limits);
  }
}
