package com.kavra.search.acceptance;

import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.client.RestClient;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;

/** Clients of nodes that have a security directory. */
public final class HttpsClients {
  private HttpsClients() {}

  /** Returns a client with its own connections that trusts the authority of {@code secrets}. */
  public static RestClient createClient(
      SecurityDirectory secrets, String host, int port, String apiKey) throws IOException {
    return new RestClient(
        createHttpClient(secrets),
        "https://" + host + ":" + port,
        apiKey,
        RestClient.DEFAULT_TIMEOUT);
  }

  public static HttpClient createHttpClient(SecurityDirectory secrets) throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.getCaCertificateFile().toFile())
                .build();
    return RestClient.createHttpClientBuilder().sslContext(tls.context()).build();
  }
}
