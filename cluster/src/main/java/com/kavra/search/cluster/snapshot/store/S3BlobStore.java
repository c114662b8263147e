package com.kavra.search.cluster.snapshot.store;

import com.kavra.search.model.cluster.RepositoryInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Blobs as the objects under one prefix of an S3 bucket. Every request may be sent repeatedly. */
public final class S3BlobStore implements BlobStore {
  private static final int MAX_PART_COUNT = 10_000;
  private static final int PAGE_KEY_COUNT = 1000;
  private static final int FORBIDDEN = 403;
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;

  private static final String LIST_PERMISSION = "s3:ListBucket";
  private static final String LIST_UPLOADS_PERMISSION = "s3:ListBucketMultipartUploads";
  private static final String GET_PERMISSION = "s3:GetObject";
  private static final String PUT_PERMISSION = "s3:PutObject";
  private static final String DELETE_PERMISSION = "s3:DeleteObject";
  private static final String ABORT_PERMISSION = "s3:AbortMultipartUpload";

  /** A socket has no write timeout, so this frees a thread whose peer has stopped reading. */
  private static final AwsRequestOverrideConfiguration UPLOAD_TIMEOUT =
      AwsRequestOverrideConfiguration.builder().apiCallAttemptTimeout(Duration.ofHours(1)).build();

  private final S3Client client;
  private final AwsCredentialsProvider credentialsProvider;
  private final Duration readTimeout;
  private final String bucket;
  private final String keyPrefix;
  private final long minPartBytes;
  private final Runnable progressListener;

  /** The state of an object, for a conditional write. */
  public record ObjectVersion(String entityTag, long sizeBytes) {}

  S3BlobStore(
      S3Client client,
      AwsCredentialsProvider credentialsProvider,
      Duration readTimeout,
      RepositoryInfo repository,
      Runnable progressListener) {
    this.client = client;
    this.credentialsProvider = credentialsProvider;
    this.readTimeout = readTimeout;
    this.progressListener = progressListener;
    bucket = repository.getBucket();
    keyPrefix = repository.getKeyPrefix();
    minPartBytes = repository.getPartBytes();
  }

  @Override
  public Duration getReadTimeout() {
    return readTimeout;
  }

  @Override
  public String formatLocation(String path) {
    return "s3://" + bucket + "/" + keyPrefix + path;
  }

  @Override
  public List<BlobInfo> listBlobs(String directory) throws IOException {
    List<BlobInfo> blobs = new ArrayList<>();
    var pages =
        client
            .listObjectsV2Paginator(
                request ->
                    request
                        .bucket(bucket)
                        .maxKeys(PAGE_KEY_COUNT)
                        .prefix(keyPrefix + directory + "/"))
            .iterator();
    while (pages.hasNext()) {
      for (var object : callService(directory, LIST_PERMISSION, pages::next).contents()) {
        blobs.add(
            new BlobInfo(
                getPath(object.key()), object.size(), object.lastModified().toEpochMilli()));
      }
    }
    blobs.sort(Comparator.comparing(BlobInfo::path));
    return blobs;
  }

  @Override
  public List<UploadResource> listUploadResources(String directory) throws IOException {
    var uploads =
        client
            .listMultipartUploadsPaginator(
                request -> request.bucket(bucket).prefix(keyPrefix + directory + "/"))
            .uploads();
    List<UploadResource> resources = new ArrayList<>();
    for (var upload :
        callService(directory, LIST_UPLOADS_PERMISSION, () -> uploads.stream().toList())) {
      String path = getPath(upload.key());
      resources.add(new UploadResource(path, () -> abortUpload(path, upload.uploadId())));
    }
    return resources;
  }

  @Override
  public boolean hasBlob(String path) throws IOException {
    return findVersion(path).isPresent();
  }

  public Optional<ObjectVersion> findVersion(String path) throws IOException {
    try {
      var response =
          callService(
              path,
              GET_PERMISSION + " and " + LIST_PERMISSION,
              () -> client.headObject(request -> request.bucket(bucket).key(keyPrefix + path)));
      return Optional.of(new ObjectVersion(response.eTag(), response.contentLength()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream openBlob(String path) throws IOException {
    return new ResumingInputStream(
        offset ->
            callService(
                path,
                GET_PERMISSION,
                () ->
                    client.getObject(
                        request ->
                            request
                                .bucket(bucket)
                                .key(keyPrefix + path)
                                .range(offset == 0 ? null : "bytes=" + offset + "-"))));
  }

  /** Returns up to {@code maxLength} bytes from the start of a blob that is not empty. */
  public byte[] readPrefix(String path, int maxLength) throws IOException {
    return callService(
            path,
            GET_PERMISSION,
            () ->
                client.getObjectAsBytes(
                    request ->
                        request
                            .bucket(bucket)
                            .key(keyPrefix + path)
                            .range("bytes=0-" + (maxLength - 1))))
        .asByteArrayUnsafe();
  }

  @Override
  public void writeMarker(String path) throws IOException {
    callService(
        path,
        PUT_PERMISSION,
        () ->
            client.putObject(
                preparePut(path, Md5Utils.md5AsBase64(new byte[0])).build(), RequestBody.empty()));
  }

  /**
   * Writes a blob if it has {@code expectedEntityTag}, or is absent if that is null.
   *
   * @return false if the condition failed, which it also does in the retry of a successful write
   */
  public boolean compareAndWrite(String path, @Nullable String expectedEntityTag, byte[] content)
      throws IOException {
    PutObjectRequest request =
        preparePut(path, Md5Utils.md5AsBase64(content))
            .ifMatch(expectedEntityTag)
            .ifNoneMatch(expectedEntityTag == null ? "*" : null)
            .build();
    return callService(
        path,
        PUT_PERMISSION + " and " + GET_PERMISSION,
        () -> {
          try {
            client.putObject(request, RequestBody.fromBytes(content));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED
                || (e.statusCode() == NOT_FOUND && expectedEntityTag != null)) {
              return false;
            }
            throw e;
          }
        });
  }

  /** A failed multipart upload stays until its {@link UploadResource} is released. */
  @Override
  public void writeBlob(String path, BlobSource source) throws IOException {
    long sizeBytes = source.getSizeBytes();
    callService(
        path,
        PUT_PERMISSION,
        () ->
            sizeBytes > minPartBytes
                ? uploadParts(keyPrefix + path, source)
                : client
                    .putObject(
                        preparePut(path, computeContentMd5(source, 0, sizeBytes))
                            .overrideConfiguration(UPLOAD_TIMEOUT)
                            .build(),
                        createBody(source, 0, sizeBytes))
                    .eTag());
  }

  @Override
  public void deleteBlob(String path) throws IOException {
    callService(
        path,
        DELETE_PERMISSION,
        () -> client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + path)));
  }

  /** Throws if the credentials lack a permission that only the deletion of a snapshot needs. */
  public void checkDeletionPermissions(String directory) throws IOException {
    var _ = listUploadResources(directory);
    String absentPath = directory + "/permission-check";
    deleteBlob(absentPath);
    try {
      abortUpload(absentPath, "absent");
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException _) {
      // Services answer an unknown upload id with different errors.
    }
  }

  /** Returns the entity tag of the object. */
  private String uploadParts(String key, BlobSource source) {
    long sizeBytes = source.getSizeBytes();
    long partBytes = Math.max(minPartBytes, Math.ceilDiv(sizeBytes, MAX_PART_COUNT));
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (long offset = 0; offset < sizeBytes; offset += partBytes) {
      int partNumber = parts.size() + 1;
      long length = Math.min(partBytes, sizeBytes - offset);
      String contentMd5 = computeContentMd5(source, offset, length);
      var response =
          client.uploadPart(
              request ->
                  request
                      .bucket(bucket)
                      .key(key)
                      .uploadId(uploadId)
                      .partNumber(partNumber)
                      .contentMD5(contentMd5)
                      .overrideConfiguration(UPLOAD_TIMEOUT),
              createBody(source, offset, length));
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(response.eTag()).build());
    }
    return client
        .completeMultipartUpload(
            request ->
                request
                    .bucket(bucket)
                    .key(key)
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts))
                    .overrideConfiguration(
                        UPLOAD_TIMEOUT.toBuilder()
                            .putExecutionAttribute(
                                S3ResponseInterceptor.PROGRESS_LISTENER, source::recordProgress)
                            .build()))
        .eTag();
  }

  private void abortUpload(String path, String uploadId) throws IOException {
    try {
      callService(
          path,
          ABORT_PERMISSION,
          () ->
              client.abortMultipartUpload(
                  request -> request.bucket(bucket).key(keyPrefix + path).uploadId(uploadId)));
    } catch (NoSuchFileException _) {
      // It was completed or aborted after the listing.
    }
  }

  /** A bucket with Object Lock refuses an upload without a checksum. */
  private PutObjectRequest.Builder preparePut(String path, String contentMd5) {
    return PutObjectRequest.builder().bucket(bucket).key(keyPrefix + path).contentMD5(contentMd5);
  }

  private static String computeContentMd5(BlobSource source, long offset, long length) {
    try {
      return Base64.getEncoder().encodeToString(source.computeMd5(offset, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RequestBody createBody(BlobSource source, long offset, long length) {
    return RequestBody.fromContentProvider(
        () -> source.openRange(offset, length), length, "application/octet-stream");
  }

  private String getPath(String key) {
    return key.substring(keyPrefix.length());
  }

  /** Omits the service's own error message, also as a cause, because it may quote credentials. */
  private <T> T callService(String path, String permission, Supplier<T> request)
      throws IOException {
    progressListener.run();
    try {
      return sendWithCurrentCredentials(request);
    } catch (NoSuchKeyException | NoSuchUploadException e) {
      throw new NoSuchFileException(formatLocation(path));
    } catch (AwsServiceException e) {
      String reason =
          "the service answered with status %d and error code [%s]"
              .formatted(e.statusCode(), e.awsErrorDetails().errorCode());
      throw e.statusCode() == FORBIDDEN
          ? new AccessDeniedException(
              formatLocation(path),
              null,
              reason + "; the request needs valid credentials with " + permission)
          : new IOException(formatLocation(path) + ": " + reason);
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(formatLocation(path) + ": " + e.getMessage());
    }
  }

  /** The SDK signs all attempts of a request with the credentials of the first. */
  private <T> T sendWithCurrentCredentials(Supplier<T> request) {
    AwsCredentials credentials = credentialsProvider.resolveCredentials();
    try {
      return request.get();
    } catch (AwsServiceException e) {
      if (credentials.equals(credentialsProvider.resolveCredentials())) {
        throw e;
      }
      progressListener.run();
      return request.get();
    }
  }
}
