package com.kavra.search.cli.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import com.kavra.search.cli.security.CertificateAuthority.Credential;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * The operator's copy of a cluster's secrets. Existing files are never replaced, so hosts can be
 * added later.
 *
 * <pre>
 * ca.crt, ca.key                  the certificate authority
 * keys/{search,write,admin}.key   the API keys, for clients
 * hosts/HOST/                     the security.directory of the nodes on HOST
 * </pre>
 */
public record SecurityDirectory(Path root) {
  private static final String DIGEST_FILE_NAME = "api-keys.json";
  private static final int API_KEY_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Creates whatever is missing of the authority, the API keys and the hosts' directories. */
  public void initialize(List<String> hosts) throws IOException, GeneralSecurityException {
    for (String host : hosts) {
      checkArgument(
          InetAddresses.isInetAddress(host) || InternetDomainName.isValid(host),
          "--host must be a host name or an IP address, got [%s]",
          host);
    }
    Path authorityKeyFile = root.resolve("ca.key");
    if (!Files.exists(getCaCertificateFile())) {
      writeCredential(CertificateAuthority.generateCredential(), root, "ca");
    }
    String authorityCertificate = Files.readString(getCaCertificateFile());
    var authority =
        new CertificateAuthority(
            new Credential(authorityCertificate, Files.readString(authorityKeyFile)));
    List<Path> digestFiles = listDigestFiles();
    String apiKeyDigests =
        (digestFiles.isEmpty() ? ensureApiKeys() : readAgreedApiKeys(digestFiles)).toPrettyString();
    for (String host : hosts) {
      Path hostDirectory = getHostDirectory(host);
      if (!Files.exists(hostDirectory)) {
        writePrivateFile(hostDirectory.resolve("ca.crt"), authorityCertificate);
        writePrivateFile(hostDirectory.resolve(DIGEST_FILE_NAME), apiKeyDigests);
      }
      if (!Files.exists(hostDirectory.resolve("node.crt"))) {
        writeCredential(authority.issueCredential(host), hostDirectory, "node");
      }
    }
  }

  public Path getCaCertificateFile() {
    return root.resolve("ca.crt");
  }

  public Path getApiKeyFile(Role role) {
    return root.resolve("keys", getRoleName(role) + ".key");
  }

  public Path getHostDirectory(String host) {
    return root.resolve("hosts", host);
  }

  /** Returns the {@code api-keys.json} of each existing host. */
  public List<Path> listDigestFiles() throws IOException {
    if (!Files.exists(root.resolve("hosts"))) {
      return List.of();
    }
    try (Stream<Path> directories = Files.list(root.resolve("hosts"))) {
      return directories
          .map(directory -> directory.resolve(DIGEST_FILE_NAME))
          .filter(Files::exists)
          .sorted()
          .toList();
    }
  }

  /** Throws if any two files disagree, because either one may hold a key that was replaced. */
  private JsonNode readAgreedApiKeys(List<Path> digestFiles) throws IOException {
    Path firstFile = digestFiles.getFirst();
    Set<JsonNode> expected = readDigests(firstFile);
    for (Path file : digestFiles) {
      checkArgument(
          readDigests(file).equals(expected),
          "%s and %s have different API keys; copy the current file over the other",
          firstFile,
          file);
    }
    JsonNode entries = Json.MAPPER.createArrayNode().addAll(expected);
    for (Role role : Role.KEY_ROLES) {
      Path keyFile = getApiKeyFile(role);
      if (Files.exists(keyFile)) {
        String digest = ApiKeys.computeDigest(Files.readString(keyFile).strip());
        checkArgument(
            entries.findValuesAsString("sha256").stream().anyMatch(digest::equalsIgnoreCase),
            "%s lacks the SHA-256 of %s; update the one that has the replaced key, or delete the key file if it is the replaced one",
            firstFile,
            keyFile);
      }
    }
    return entries;
  }

  private static Set<JsonNode> readDigests(Path file) throws IOException {
    ApiKeys.load(file); // Names a malformed file.
    return ImmutableSet.copyOf(Json.MAPPER.readTree(file));
  }

  /** Generates the keys that are missing, and returns the content of {@code api-keys.json}. */
  private ArrayNode ensureApiKeys() throws IOException {
    ArrayNode entries = Json.MAPPER.createArrayNode();
    for (Role role : Role.KEY_ROLES) {
      Path keyFile = getApiKeyFile(role);
      if (!Files.exists(keyFile)) {
        byte[] key = new byte[API_KEY_BYTES];
        RANDOM.nextBytes(key);
        writePrivateFile(keyFile, HexFormat.of().formatHex(key) + "\n");
      }
      entries
          .addObject()
          .put("name", getRoleName(role))
          .put("role", getRoleName(role))
          .put("sha256", ApiKeys.computeDigest(Files.readString(keyFile).strip()));
    }
    return entries;
  }

  private static String getRoleName(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private static void writeCredential(Credential credential, Path directory, String baseName)
      throws IOException {
    writePrivateFile(directory.resolve(baseName + ".key"), credential.privateKeyPem());
    writePrivateFile(directory.resolve(baseName + ".crt"), credential.certificatePem());
  }

  /** Creates a file that only its owner can read, and fails if it exists. */
  private static void writePrivateFile(Path file, String content) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, content);
  }
}
