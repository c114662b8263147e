package com.kavra.search.cli;

import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.server.http.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kavra security}. */
@Command(name = "security", description = "Manages certificates and API keys.")
final class SecurityCommand {
  @Command(
      name = "init",
      description = "Generates certificates and API keys. Run it again to add hosts.")
  void initialize(
      @Option(names = "--dir", paramLabel = "DIRECTORY", required = true) Path directory,
      @Option(names = "--host", paramLabel = "HOST", required = true, split = ",")
          List<String> hosts)
      throws IOException, GeneralSecurityException {
    var secrets = new SecurityDirectory(directory);
    List<Path> digestFiles = secrets.listDigestFiles();
    secrets.initialize(hosts);
    if (!digestFiles.isEmpty()) {
      System.err.printf(
          "Note: a new host accepts the API keys of %s. If a key was replaced on the running hosts only, copy their api-keys.json to it.%n",
          digestFiles.getFirst());
    }
    for (String host : hosts) {
      System.out.println("security.directory for " + host + ": " + secrets.getHostDirectory(host));
    }
    for (Role role : Role.KEY_ROLES) {
      if (Files.exists(secrets.getApiKeyFile(role))) {
        System.out.println("API key for clients: " + secrets.getApiKeyFile(role));
      }
    }
    System.out.println("Certificate for clients to trust: " + secrets.getCaCertificateFile());
  }
}
