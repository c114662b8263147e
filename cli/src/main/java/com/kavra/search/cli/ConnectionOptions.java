package com.kavra.search.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
final class ConnectionOptions {
  @Option(names = "--url", description = "Any node. Default: ${DEFAULT-VALUE}.")
  private String url = "http://127.0.0.1:9200";

  @Option(names = "--api-key-file", paramLabel = "FILE", description = "Holds an API key.")
  private @Nullable Path apiKeyFile;

  @Option(names = "--ca-cert", paramLabel = "FILE", description = "The certificates to trust.")
  private @Nullable Path caCertificateFile;

  RestClient createClient() throws IOException {
    checkArgument(url.matches("https?://.+"), "--url must start with http:// or https://");
    checkArgument(
        !url.contains("@"), "--url must have no user or password; pass a key with --api-key-file");
    HttpClient.Builder httpClient = RestClient.createHttpClientBuilder();
    if (caCertificateFile != null) {
      httpClient.sslContext(createSslContext(caCertificateFile));
    }
    return new RestClient(
        httpClient.build(),
        url.replaceFirst("/+$", ""),
        apiKeyFile == null ? null : readApiKey(apiKeyFile),
        RestClient.DEFAULT_TIMEOUT);
  }

  /** The JDK would quote a key that is no valid header value. */
  private static String readApiKey(Path file) throws IOException {
    String key = Files.readString(file).strip();
    checkArgument(
        !key.isEmpty() && CharMatcher.inRange(' ', '~').matchesAllOf(key),
        "%s must hold exactly one API key, as one line of printable ASCII",
        file);
    return key;
  }

  private static SSLContext createSslContext(Path certificateFile) throws IOException {
    try (InputStream pem = Files.newInputStream(certificateFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      checkArgument(trustStore.size() > 0, "%s holds no certificate", certificateFile);
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new CommandException(certificateFile + " is not a certificate: " + e.getMessage(), e);
    }
  }
}
