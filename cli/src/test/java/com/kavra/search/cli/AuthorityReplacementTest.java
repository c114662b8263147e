package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cli.security.SecurityDirectory;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** While the authority is replaced, ca.crt holds the old certificate and the new one. */
final class AuthorityReplacementTest {
  private static final String HOST = "127.0.0.1";

  private SecurityDirectory oldSecrets;
  private SecurityDirectory newSecrets;

  @BeforeEach
  void createAuthorities(@TempDir Path directory) throws IOException, GeneralSecurityException {
    oldSecrets = new SecurityDirectory(directory.resolve("old"));
    newSecrets = new SecurityDirectory(directory.resolve("new"));
    oldSecrets.initialize(List.of());
    newSecrets.initialize(List.of());
    Files.copy(
        newSecrets.root().resolve("ca.key"),
        oldSecrets.root().resolve("ca.key"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandTrustsACertificateIssuedWithTheNewKey(boolean isNewFirst)
      throws IOException, GeneralSecurityException {
    Path bundleFile = oldSecrets.getCaCertificateFile();
    String oldPem = Files.readString(bundleFile);
    String newPem = Files.readString(newSecrets.getCaCertificateFile());
    Files.writeString(bundleFile, isNewFirst ? newPem + oldPem : oldPem + newPem);
    oldSecrets.initialize(List.of(HOST));

    HttpsServer server = startServer(oldSecrets.getHostDirectory(HOST));
    try {
      String url = "https://" + HOST + ":" + server.getAddress().getPort();
      ConnectionOptions options =
          CommandLine.populateCommand(
              new ConnectionOptions(), "--url", url, "--ca-cert", bundleFile.toString());
      assertThat(options.createClient().get("/").status()).isEqualTo(200);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void keyOfNoCertificateIsRefused() {
    assertThatThrownBy(() -> oldSecrets.initialize(List.of(HOST)))
        .hasMessage("ca.key is not the key of any certificate in ca.crt");
    assertThat(oldSecrets.getHostDirectory(HOST)).doesNotExist();
  }

  private static HttpsServer startServer(Path hostDirectory)
      throws IOException, GeneralSecurityException {
    char[] password = new char[0];
    KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
    keyStore.load(null, null);
    try (InputStream certificate = Files.newInputStream(hostDirectory.resolve("node.crt"));
        PEMParser key = new PEMParser(Files.newBufferedReader(hostDirectory.resolve("node.key")))) {
      keyStore.setKeyEntry(
          "node",
          new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) key.readObject()),
          password,
          new Certificate[] {
            CertificateFactory.getInstance("X.509").generateCertificate(certificate)
          });
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(keyStore, password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    return server;
  }
}
