package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node authenticates its peers and clients.
 *
 * @param directory holds {@code ca.crt}, {@code node.crt}, {@code node.key} and {@code
 *     api-keys.json}; null to run without authentication
 * @param https whether the REST API uses the node's certificate
 * @param trustedNetwork whether the node may listen beyond loopback without authentication
 * @param allowedHosts DNS names that clients without API keys may use, besides the advertised host
 */
public record SecurityConfig(
    @Nullable Path directory, boolean https, boolean trustedNetwork, List<String> allowedHosts) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SecurityConfig.class);
  private static final String CERTIFICATE_FILE_NAME = "node.crt";
  private static final String PRIVATE_KEY_FILE_NAME = "node.key";

  public SecurityConfig {
    checkArgument(
        !https || directory != null,
        "security.https needs security.directory, which holds the certificate");
    allowedHosts = List.copyOf(allowedHosts);
  }

  static SecurityConfig read(PropertyReader reader) {
    String directory = reader.getString("security.directory", "");
    return new SecurityConfig(
        directory.isEmpty() ? null : Path.of(directory),
        reader.getBoolean("security.https"),
        reader.getBoolean("security.trusted_network"),
        reader.getList("http.allowed_hosts"));
  }

  /** Returns the files for mutual TLS between nodes, or null without authentication. */
  @Nullable TlsFiles findTlsFiles() {
    return directory == null
        ? null
        : new TlsFiles(
            directory.resolve("ca.crt"),
            directory.resolve(CERTIFICATE_FILE_NAME),
            directory.resolve(PRIVATE_KEY_FILE_NAME));
  }

  Path getApiKeyFile() {
    return requireNonNull(directory).resolve("api-keys.json");
  }

  /** Returns when the first certificate in each PEM file expires, by file name. */
  Map<String, Instant> readCertificateExpiries() throws IOException {
    TlsFiles files = findTlsFiles();
    Map<String, Instant> expiries = new HashMap<>();
    for (Path file :
        files == null ? List.<Path>of() : List.of(files.caCertificate(), files.certificate())) {
      try (InputStream input = Files.newInputStream(file)) {
        for (Certificate certificate :
            CertificateFactory.getInstance("X.509").generateCertificates(input)) {
          expiries.merge(
              file.getFileName().toString(),
              ((X509Certificate) certificate).getNotAfter().toInstant(),
              Comparators::min);
        }
      } catch (CertificateException e) {
        // TLS also accepts a file that holds a key between its certificates.
        LOGGER.warn("The metrics omit the expiry of {}: {}", file, e.getMessage());
      }
    }
    return expiries;
  }

  /** Reads the API keys and, for HTTPS, the certificate. */
  HttpServerConfig loadHttpConfig(InetSocketAddress bindAddress, String advertisedHost)
      throws IOException {
    Set<String> hosts = new HashSet<>(allowedHosts);
    hosts.add(advertisedHost);
    if (directory == null) {
      return HttpServerConfig.of(bindAddress, new AccessPolicy(null, hosts));
    }
    HttpServerConfig config =
        HttpServerConfig.of(bindAddress, new AccessPolicy(ApiKeys.load(getApiKeyFile()), hosts));
    return https
        ? config.withHttps(
            directory.resolve(CERTIFICATE_FILE_NAME), directory.resolve(PRIVATE_KEY_FILE_NAME))
        : config;
  }
}
