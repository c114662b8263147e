package com.kavra.search.server.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** The certificate that new HTTPS connections get. Thread-safe. */
public final class HttpsCertificate {
  private final Path certificateFile;
  private final Path keyFile;
  private volatile SslContext context;

  HttpsCertificate(Path certificateFile, Path keyFile) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    context = loadContext();
  }

  public SslContext getContext() {
    return context;
  }

  /** Reads the files again, or throws and keeps the certificate. */
  public void reloadFiles() throws IOException {
    context = loadContext();
  }

  private SslContext loadContext() throws IOException {
    return SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
        .protocols("TLSv1.3", "TLSv1.2")
        .build();
  }
}
