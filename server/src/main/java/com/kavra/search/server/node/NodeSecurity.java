package com.kavra.search.server.node;

import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.HttpsCertificate;
import com.kavra.search.server.metrics.SecurityStatus;
import com.kavra.search.transport.NettyTransport;
import com.kavra.search.transport.TlsContexts;
import com.kavra.search.transport.TlsFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Loads the files of {@code security.directory}, and applies their changes. Thread-safe. */
final class NodeSecurity implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final SecurityConfig config;
  private final @Nullable TlsFiles tlsFiles;
  private final FileChangePoller keyPoller;
  private final FileChangePoller certificatePoller;
  private final HttpServerConfig httpConfig;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("kavra-security").daemon().factory());
  private volatile Map<String, Instant> certificateExpiries;

  NodeSecurity(NodeConfig node) throws IOException {
    config = node.security();
    tlsFiles = config.findTlsFiles();
    keyPoller =
        new FileChangePoller(tlsFiles == null ? List.of() : List.of(config.getApiKeyFile()));
    certificatePoller =
        new FileChangePoller(
            tlsFiles == null
                ? List.of()
                : List.of(tlsFiles.caCertificate(), tlsFiles.certificate(), tlsFiles.privateKey()));
    httpConfig =
        config.loadHttpConfig(
            new InetSocketAddress(node.bindHost(), node.getNode().httpPort()),
            node.getNode().host());
    certificateExpiries = config.readCertificateExpiries();
  }

  HttpServerConfig getHttpConfig() {
    return httpConfig;
  }

  SecurityStatus getStatus() {
    return new SecurityStatus(
        certificateExpiries, keyPoller.hasFailed() || certificatePoller.hasFailed());
  }

  /** Keys and certificates reload independently, so a bad certificate delays no revocation. */
  void startReloading(NettyTransport transport) {
    ApiKeys apiKeys = httpConfig.access().apiKeys();
    TlsFiles files = tlsFiles;
    if (apiKeys == null || files == null) {
      return;
    }
    executor.scheduleWithFixedDelay(
        () -> {
          keyPoller.pollFiles(() -> apiKeys.reloadKeys(config.getApiKeyFile()));
          certificatePoller.pollFiles(() -> reloadCertificates(files, transport));
        },
        0,
        POLL_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void reloadCertificates(TlsFiles files, NettyTransport transport) throws IOException {
    TlsContexts contexts = files.loadContexts();
    contexts.checkHandshake();
    HttpsCertificate https = httpConfig.tls();
    if (https != null) {
      https.reloadFiles();
    }
    transport.setTlsContexts(contexts);
    certificateExpiries = config.readCertificateExpiries();
  }
}
