package com.kavra.search.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * The PEM files for mutual TLS between nodes. A peer is trusted if its certificate is signed by the
 * cluster's certificate authority; host names are not compared.
 *
 * @param privateKey unencrypted, in PKCS #8 format
 */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
  private static final String PROTOCOL = "TLSv1.3";

  public TlsContexts loadContexts() throws SSLException {
    return new TlsContexts(createServerContext(), createClientContext());
  }

  private SslContext createServerContext() throws SSLException {
    return SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
        .trustManager(caCertificate.toFile())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(PROTOCOL)
        .build();
  }

  private SslContext createClientContext() throws SSLException {
    return SslContextBuilder.forClient()
        .keyManager(certificate.toFile(), privateKey.toFile())
        .trustManager(caCertificate.toFile())
        .endpointIdentificationAlgorithm(null)
        .protocols(PROTOCOL)
        .build();
  }
}
