package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host that is added later never accepts a key that the operator has replaced. */
final class SecurityDirectoryTest {
  private static final String NEW_KEY = "f".repeat(64);

  private SecurityDirectory secrets;
  private String oldDigest;

  @BeforeEach
  void createSecrets(@TempDir Path directory) throws Exception {
    secrets = new SecurityDirectory(directory);
    secrets.initialize(List.of("a", "b"));
    oldDigest = ApiKeys.computeDigest(Files.readString(secrets.getApiKeyFile(Role.ADMIN)).strip());
  }

  @Test
  void newHostGetsTheKeysOfTheOthers() throws Exception {
    replaceAdminDigest("a");
    replaceAdminDigest("b");
    assertNewHostIsRefused("admin.key");
    Files.delete(secrets.getApiKeyFile(Role.ADMIN));

    secrets.initialize(List.of("c"));

    assertThat(getDigestFile("c"))
        .content()
        .contains(ApiKeys.computeDigest(NEW_KEY))
        .doesNotContain(oldDigest);
  }

  @Test
  void hostsWithDifferentKeysAreNamed() throws IOException {
    replaceAdminDigest("b");
    assertNewHostIsRefused(getDigestFile("b").toString());
  }

  @Test
  void keyFileThatTheHostsLackIsNamed() throws IOException {
    Files.writeString(secrets.getApiKeyFile(Role.ADMIN), NEW_KEY);
    assertNewHostIsRefused("admin.key");
  }

  private void assertNewHostIsRefused(String expectedMessage) {
    assertThatThrownBy(() -> secrets.initialize(List.of("c")))
        .hasMessageContaining(expectedMessage);
    assertThat(secrets.getHostDirectory("c")).doesNotExist();
  }

  private void replaceAdminDigest(String host) throws IOException {
    Path file = getDigestFile(host);
    Files.writeString(
        file, Files.readString(file).replace(oldDigest, ApiKeys.computeDigest(NEW_KEY)));
  }

  private Path getDigestFile(String host) {
    return secrets.getHostDirectory(host).resolve("api-keys.json");
  }

  @Test
  void issuesADeletedCertificateAgainAndKeepsTheKeys(@TempDir Path root) throws Exception {
    var secrets = new SecurityDirectory(root);
    secrets.initialize(List.of("search-0"));
    Path host = secrets.getHostDirectory("search-0");
    String certificate = Files.readString(host.resolve("node.crt"));
    String keys = Files.readString(host.resolve("api-keys.json"));
    Files.delete(host.resolve("node.crt"));
    Files.delete(host.resolve("node.key"));

    secrets.initialize(List.of("search-0"));

    assertThat(host.resolve("node.crt"))
        .content()
        .contains("CERTIFICATE")
        .isNotEqualTo(certificate);
    assertThat(host.resolve("api-keys.json")).hasContent(keys);
  }
}
