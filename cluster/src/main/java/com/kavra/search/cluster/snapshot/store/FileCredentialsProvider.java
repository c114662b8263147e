package com.kavra.search.cluster.snapshot.store;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Reads the credentials at the start and for each request, so that replacing them needs no restart.
 * While the file is missing or incomplete, as during a replacement, it returns the previous ones.
 * Thread-safe.
 */
final class FileCredentialsProvider implements AwsCredentialsProvider {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileCredentialsProvider.class);

  private final Path file;
  private @Nullable AwsCredentials credentials;
  private boolean isFailureLogged;

  FileCredentialsProvider(Path file) {
    this.file = file;
    try {
      credentials = readCredentials();
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("Cannot read the S3 credentials: {}", e.toString());
    }
  }

  @Override
  public synchronized AwsCredentials resolveCredentials() {
    try {
      credentials = readCredentials();
      isFailureLogged = false;
    } catch (IOException e) {
      if (credentials == null) {
        throw new UncheckedIOException("cannot read the S3 credentials: " + e, e);
      }
      if (!isFailureLogged) {
        isFailureLogged = true;
        LOGGER.warn("Keeping the previous S3 credentials: {}", e.toString());
      }
    }
    return credentials;
  }

  private AwsCredentials readCredentials() throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    String accessKey = properties.getProperty("access_key", "").strip();
    String secretKey = properties.getProperty("secret_key", "").strip();
    String sessionToken = properties.getProperty("session_token", "").strip();
    if (accessKey.isEmpty() || secretKey.isEmpty()) {
      throw new IOException(file + " must set access_key and secret_key");
    }
    return sessionToken.isEmpty()
        ? AwsBasicCredentials.create(accessKey, secretKey)
        : AwsSessionCredentials.create(accessKey, secretKey, sessionToken);
  }
}
