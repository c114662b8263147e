package com.kavra.search.cluster.snapshot.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The S3 clients of a node, each created at its first use. The SDK discovers neither credentials,
 * region nor proxy, so a client contacts only its endpoint. Thread-safe.
 */
public final class S3Clients implements AutoCloseable {
  /** The delays between this many attempts add up to between 9 and 18 s. */
  static final int MAX_ATTEMPT_COUNT = 10;

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(4);

  private final Map<String, S3ClientSettings> settingsByName;
  private final Map<S3ClientSettings, FileCredentialsProvider> credentialsBySettings;
  private final Map<String, S3Client> clientsByName = new ConcurrentHashMap<>();

  public S3Clients(Map<String, S3ClientSettings> settingsByName) {
    this.settingsByName = new TreeMap<>(settingsByName);
    credentialsBySettings =
        Maps.toMap(
            settingsByName.values(),
            settings -> new FileCredentialsProvider(settings.credentialsFile()));
  }

  /** Returns the store of {@code repository}, or throws a 400 if this node lacks its client. */
  public S3BlobStore openStore(RepositoryInfo repository, Runnable progressListener) {
    String name = repository.getClientName();
    S3ClientSettings settings = settingsByName.get(name);
    if (settings == null) {
      throw ErrorType.INVALID_REPOSITORY.createException(
          "repository [%s] needs the node settings s3.client.%s.*; the configured clients are %s",
          repository.name(), name, settingsByName.keySet());
    }
    return new S3BlobStore(
        clientsByName.computeIfAbsent(name, _ -> createClient(settings)),
        requireNonNull(credentialsBySettings.get(settings)),
        settings.readTimeout(),
        repository,
        progressListener);
  }

  @Override
  public void close() {
    clientsByName.values().forEach(S3Client::close);
  }

  private S3Client createClient(S3ClientSettings settings) {
    return S3Client.builder()
        .defaultsMode(DefaultsMode.STANDARD)
        .endpointOverride(settings.endpoint())
        .region(Region.of(settings.region()))
        .forcePathStyle(settings.pathStyleAccess())
        .credentialsProvider(requireNonNull(credentialsBySettings.get(settings)))
        // Not every S3 service has trailing checksums. Each upload has a Content-MD5 instead.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .connectionTimeout(settings.readTimeout())
                .socketTimeout(settings.readTimeout())
                .proxyConfiguration(
                    ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .useSystemPropertyValues(false)
                        .build()))
        .overrideConfiguration(
            configuration ->
                configuration
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .addExecutionInterceptor(new S3ResponseInterceptor())
                    .retryStrategy(createRetryStrategy()))
        .build();
  }

  private static RetryStrategy createRetryStrategy() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPT_COUNT)
        .circuitBreakerEnabled(false)
        .backoffStrategy(
            BackoffStrategy.exponentialDelayHalfJitter(FIRST_RETRY_DELAY, MAX_RETRY_DELAY))
        .treatAsThrottling(_ -> false)
        // The SDK reports a response that breaks off as malformed XML.
        .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
        // S3 answers 409 to one of two concurrent conditional writes.
        .retryOnException(failure -> failure instanceof S3Exception e && e.statusCode() == 409)
        .build();
  }
}
