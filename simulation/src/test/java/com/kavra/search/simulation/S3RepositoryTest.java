package com.kavra.search.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.SnapshotAttempt;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.cluster.snapshot.store.BlobSource;
import com.kavra.search.cluster.snapshot.store.S3BlobStore;
import com.kavra.search.cluster.snapshot.store.S3ClientSettings;
import com.kavra.search.cluster.snapshot.store.S3Clients;
import com.kavra.search.cluster.snapshot.store.UploadResource;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.testing.FaultyHttpProxy;
import com.kavra.search.testing.FaultyHttpProxy.Fault;
import com.kavra.search.testing.SeaweedFs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.utils.Md5Utils;

/** The contract of a repository, and failed requests, against a SeaweedFS process. */
@EnabledIf("com.kavra.search.testing.SeaweedFs#shouldRunTests")
final class S3RepositoryTest extends RepositoryContract {
  private static SeaweedFs server;
  private static FaultyHttpProxy proxy;
  private static S3Clients clients;

  private final String basePath = UUID.randomUUID().toString();

  private record ArraySource(byte[] bytes, AtomicInteger progressCount) implements BlobSource {
    ArraySource(byte[] bytes) {
      this(bytes, new AtomicInteger());
    }

    @Override
    public void recordProgress() {
      progressCount.incrementAndGet();
    }

    @Override
    public long getSizeBytes() {
      return bytes.length;
    }

    @Override
    public byte[] computeMd5(long offset, long length) throws IOException {
      return Md5Utils.computeMD5Hash(openRange(offset, length));
    }

    @Override
    public InputStream openRange(long offset, long length) {
      return new ByteArrayInputStream(bytes, (int) offset, (int) length);
    }
  }

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws Exception {
    server = SeaweedFs.start(serverDirectory);
    proxy = new FaultyHttpProxy(server.getEndpoint());
    clients =
        new S3Clients(
            Maps.transformValues(
                Map.of("proxied", proxy.getEndpoint(), "direct", server.getEndpoint()),
                endpoint ->
                    new S3ClientSettings(
                        endpoint,
                        SeaweedFs.REGION,
                        true,
                        server.getCredentialsFile(),
                        Duration.ofSeconds(2))));
  }

  @AfterAll
  static void stopServer() {
    clients.close();
    proxy.close();
    server.close();
  }

  @AfterEach
  void clearFaults() {
    proxy.setFaultSelector(_ -> Fault.NONE);
  }

  @Override
  Repository openRepository() {
    return Repository.openBucket(clients, createInfo("proxied"), new StallDetector());
  }

  @Test
  void firstUseSucceedsWhileTheCredentialsFileIsBeingReplaced() throws IOException {
    var settings =
        new S3ClientSettings(
            server.getEndpoint(),
            SeaweedFs.REGION,
            true,
            server.getCredentialsFile(),
            Duration.ofSeconds(2));
    try (S3Clients unused = new S3Clients(Map.of("direct", settings))) {
      Files.writeString(server.getCredentialsFile(), "");

      assertThat(unused.openStore(createInfo("direct"), () -> {}).listBlobs("kavra-blobs"))
          .isEmpty();
    } finally {
      server.writeCredentials(SeaweedFs.SECRET_KEY);
    }
  }

  @Test
  void snapshotSucceedsWhileTheCredentialsFileIsBeingReplaced() throws IOException {
    createSnapshot("a");
    try {
      Files.writeString(server.getCredentialsFile(), "");
      createSnapshot("b");
      Files.delete(server.getCredentialsFile());

      assertRestorable("b");
    } finally {
      server.writeCredentials(SeaweedFs.SECRET_KEY);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "THROTTLED", "BAD_GATEWAY", "REQUEST_TIMEOUT", "LATE_ERROR"})
  void uploadIsRepeatedAfterATransientError(Fault fault) throws IOException {
    Set<String> failedRequests = ConcurrentHashMap.newKeySet();
    proxy.setFaultSelector(
        request ->
            (isCompletion(request) || (request.startsWith("PUT") && fault != Fault.LATE_ERROR))
                    && failedRequests.add(request)
                ? fault
                : Fault.NONE);

    openStore("proxied").writeBlob("small", new ArraySource(new byte[1]));
    openStore("proxied").writeBlob("large", new ArraySource(new byte[6 << 20]));

    assertThat(failedRequests).isNotEmpty();
    assertThat(openStore("direct").hasBlob("small")).isTrue();
    assertThat(openStore("direct").hasBlob("large")).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "LOST_RESPONSE", "TRUNCATED_RESPONSE"})
  void survivesAFaultInEverySecondRequest(Fault fault) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    proxy.setFaultSelector(_ -> requestCount.getAndIncrement() % 2 == 0 ? fault : Fault.NONE);

    if (fault == Fault.LOST_RESPONSE) {
      assertThatThrownBy(() -> createSnapshot("a")).hasMessageContaining("was finished or deleted");
    } else {
      createSnapshot("a");
    }

    assertThat(repository.isDurablyFinished("a")).isTrue();
    assertRestorable("a");
    repository.deleteSnapshots(List.of("a"), List.of());
    for (String name : List.of("kavra-blobs", "kavra-pending", "kavra-snapshots")) {
      assertThat(openStore("direct").listBlobs(name)).isEmpty();
    }
  }

  @Test
  void multipartUploadRepeatsPartsAndDownloadResumes() throws IOException {
    byte[] bytes = new byte[(10 << 20) + 1];
    new Random(1).nextBytes(bytes);
    Set<String> requests = ConcurrentHashMap.newKeySet();
    proxy.setFaultSelector(request -> requests.add(request) ? Fault.LOST_RESPONSE : Fault.NONE);
    S3BlobStore store = openStore("proxied");

    store.writeBlob("large", new ArraySource(bytes));

    assertThat(requests).filteredOn(request -> request.contains("partNumber")).hasSize(3);
    Queue<Fault> faults =
        new ConcurrentLinkedQueue<>(
            List.of(Fault.TRUNCATED_RESPONSE, Fault.TIMEOUT, Fault.TRUNCATED_RESPONSE));
    proxy.setFaultSelector(_ -> Objects.requireNonNullElse(faults.poll(), Fault.NONE));
    try (InputStream input = store.openBlob("large")) {
      assertThat(Arrays.mismatch(input.readAllBytes(), bytes)).isEqualTo(-1);
    }
    assertThat(faults).isEmpty();
  }

  @Test
  void everyUploadHasTheChecksumThatObjectLockRequires() throws IOException {
    proxy.setFaultSelector(
        request -> request.startsWith("PUT") ? Fault.CHECKSUM_REQUIRED : Fault.NONE);

    repository.createRepository();
    createSnapshot("a");
    openStore("proxied").writeBlob("large", new ArraySource(new byte[6 << 20]));

    assertRestorable("a");
    assertThat(openStore("direct").hasBlob("large")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "GET .*uploads.*, s3:ListBucketMultipartUploads",
    "GET .*list-type.*, s3:ListBucket",
    "DELETE .*uploadId.*, s3:AbortMultipartUpload",
    "DELETE [^?]*, s3:DeleteObject",
    "PUT .*, s3:PutObject"
  })
  void registrationNamesAMissingPermission(String deniedRequest, String permission) {
    proxy.setFaultSelector(
        request -> request.matches(deniedRequest) ? Fault.FORBIDDEN : Fault.NONE);

    assertThatThrownBy(repository::createRepository).hasMessageEndingWith(permission);
  }

  @Test
  void deletionFreesBlobsWithoutThePermissionToListUploads() throws IOException {
    createSnapshot("a");
    proxy.setFaultSelector(request -> request.contains("uploads") ? Fault.FORBIDDEN : Fault.NONE);

    assertThatThrownBy(() -> repository.deleteSnapshots(List.of("a"), List.of()))
        .hasMessageEndingWith("s3:ListBucketMultipartUploads");
    assertThat(openStore("direct").listBlobs("kavra-blobs")).isEmpty();
  }

  @Test
  void deletionAbortsTheMultipartUploadsOfEndedSnapshotsOnly() throws IOException {
    repository.beginSnapshot("running", "name-running", CLUSTER_ID);
    proxy.setFaultSelector(
        request -> request.contains("partNumber=2") ? Fault.FORBIDDEN : Fault.NONE);
    S3BlobStore store = openStore("proxied");
    for (String path : List.of("kavra-blobs/running/key", "kavra-blobs/ended/key")) {
      assertThatThrownBy(() -> store.writeBlob(path, new ArraySource(new byte[6 << 20])))
          .hasMessageContaining("status 403 and error code [AccessDenied]")
          .hasMessageNotContaining(SeaweedFs.ACCESS_KEY)
          .hasNoCause();
    }

    repository.deleteSnapshots(List.of(), List.of());

    assertThat(store.listUploadResources("kavra-blobs"))
        .extracting(UploadResource::path)
        .containsExactly("kavra-blobs/running/key");
  }

  @Test
  void deletionFindsAPinOnTheSecondPageOfAListing() throws Exception {
    createSnapshot("a");
    repository.beginSnapshot("b", "name-b", CLUSTER_ID);
    uploadCheckpoint("b");
    S3BlobStore store = openStore("direct");
    for (int i = 0; i < 1000; i++) {
      store.writeMarker("kavra-pending/b/0@" + i);
    }
    Set<String> requests = ConcurrentHashMap.newKeySet();
    proxy.setFaultSelector(
        request -> {
          requests.add(request);
          return Fault.NONE;
        });

    repository.deleteSnapshots(List.of("a"), List.of());

    assertThat(requests).anyMatch(request -> request.contains("continuation-token"));
    assertThat(store.listBlobs("kavra-blobs/a")).hasSize(1);
  }

  @Test
  void commitThatRacesAnAbortEitherFailsOrIsRestorable() throws Exception {
    repository = Repository.openBucket(clients, createInfo("direct"), new StallDetector());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int round = 0; round < 20; round++) {
        String id = "s" + round;
        SnapshotAttempt attempt = repository.beginSnapshot(id, "name-" + id, CLUSTER_ID);
        SnapshotContent content = uploadCheckpoint(id);
        List<Future<Boolean>> outcomes =
            executor.invokeAll(
                List.of(
                    () -> {
                      commitSnapshot(attempt, id, content);
                      return true;
                    },
                    () -> {
                      repository.deleteSnapshots(List.of(), List.of(id));
                      return true;
                    }));

        outcomes.getLast().get();
        boolean isCommitted = outcomes.getFirst().state() == Future.State.SUCCESS;
        assertThat(repository.isDurablyFinished(id)).isEqualTo(isCommitted);
        if (isCommitted) {
          assertRestorable(id);
        }
        repository.deleteSnapshots(List.of(id), List.of());
      }
    }
  }

  @Test
  void unreadableManifestFailsADeletionAndKeepsItsBlobs() throws IOException {
    createSnapshot("a");
    proxy.setFaultSelector(
        request -> request.endsWith("kavra-snapshots/a") ? Fault.FORBIDDEN : Fault.NONE);

    assertThatThrownBy(() -> repository.deleteSnapshots(List.of(), List.of()))
        .hasMessageContaining("403");
    assertThatThrownBy(repository::listSnapshots).hasMessageContaining("403");

    clearFaults();
    assertRestorable("a");
  }

  @Test
  void damagedManifestIsListedAndKeepsItsBlobsUntilItIsDeleted() throws IOException {
    createSnapshot("a");
    S3BlobStore store = openStore("direct");
    store.writeBlob("kavra-snapshots/a", new ArraySource(new byte[100]));

    repository.deleteSnapshots(List.of(), List.of());

    assertThat(repository.listSnapshots()).singleElement().matches(SnapshotSummary::isDamaged);
    assertThat(store.listBlobs("kavra-blobs")).hasSize(1);
    repository.deleteSnapshots(List.of("a"), List.of());
    assertThat(store.listBlobs("kavra-blobs")).isEmpty();
  }

  @Test
  void listsASummaryWithLargeMetadata() throws IOException {
    var summary = new SnapshotSummary("name-a", "a", List.of(), 0, 0, 0, "x".repeat(60_000));

    repository.commitSnapshot(
        repository.beginSnapshot("a", "name-a", CLUSTER_ID),
        summary,
        new SnapshotContent(List.of()));

    assertThat(repository.listSnapshots()).containsExactly(summary);
  }

  @Test
  void refusesAServiceThatIgnoresConditions() {
    proxy.setFaultSelector(_ -> Fault.IGNORED_CONDITION);

    assertThatThrownBy(() -> repository.createRepository())
        .hasMessageContaining("ignores If-None-Match");
  }

  /** Each request of a deletion in turn starts a run of four responses without a result. */
  @ParameterizedTest
  @EnumSource(names = {"IGNORED_CONDITION", "GATEWAY_PAGE"})
  void responsesWithoutAResultCostNoSnapshot(Fault fault) throws IOException {
    createSnapshot("a");
    AtomicInteger requestCount = new AtomicInteger();
    for (int first = 0; first <= requestCount.getAndSet(0); first++) {
      int firstFaultIndex = first;
      proxy.setFaultSelector(
          _ -> {
            int index = requestCount.getAndIncrement();
            return index >= firstFaultIndex && index < firstFaultIndex + 4 ? fault : Fault.NONE;
          });

      repository.deleteSnapshots(List.of(), List.of());

      clearFaults();
      assertRestorable("a");
    }
  }

  @Test
  void completionWithoutAResultIsRepeated() throws IOException {
    AtomicInteger completionCount = new AtomicInteger();
    proxy.setFaultSelector(
        request ->
            isCompletion(request) && completionCount.getAndIncrement() == 0
                ? Fault.GATEWAY_PAGE
                : Fault.NONE);

    openStore("proxied").writeBlob("large", new ArraySource(new byte[6 << 20]));

    assertThat(openStore("direct").hasBlob("large")).isTrue();
  }

  @Test
  void whiteSpaceOfASlowCompletionCountsAsProgress() throws IOException {
    proxy.setFaultSelector(request -> isCompletion(request) ? Fault.PADDED_RESPONSE : Fault.NONE);
    var source = new ArraySource(new byte[6 << 20]);

    openStore("proxied").writeBlob("large", source);

    // A slow reader receives several chunks in one read.
    assertThat(source.progressCount()).hasValueGreaterThan(1);
  }

  @Test
  void requestIsRepeatedWithCredentialsThatWereReplacedDuringIt() throws IOException {
    createSnapshot("a");
    server.writeCredentials("revoked");
    proxy.setFaultSelector(
        _ -> {
          clearFaults();
          assertThatCode(() -> server.writeCredentials(SeaweedFs.SECRET_KEY))
              .doesNotThrowAnyException();
          return Fault.UNAVAILABLE;
        });

    assertRestorable("a");
  }

  @Test
  void repositoryThatWasCopiedFromADirectoryIsRefusedAndKeepsItsBlobs() throws IOException {
    Repository bucket = repository;
    Path root = directory.resolve("repository");
    repository = Repository.openDirectory(root, new StallDetector());
    repository.createRepository();
    createSnapshot("a");
    S3BlobStore store = openStore("direct");
    for (Path file : MoreFiles.fileTraverser().breadthFirst(root)) {
      if (Files.isRegularFile(file)) {
        store.writeBlob(
            root.relativize(file).toString(), new ArraySource(Files.readAllBytes(file)));
      }
    }

    Throwable failure = catchThrowable(() -> bucket.deleteSnapshots(List.of(), List.of()));

    assertThat(store.listBlobs("kavra-blobs")).hasSize(1);
    assertThat(failure).hasMessageContaining("snapshot [a]");
    assertThatThrownBy(() -> bucket.createRepository()).hasMessageContaining("type [fs]");
  }

  private static boolean isCompletion(String request) {
    return request.startsWith("POST") && request.contains("uploadId");
  }

  private S3BlobStore openStore(String clientName) {
    return clients.openStore(createInfo(clientName), () -> {});
  }

  private RepositoryInfo createInfo(String clientName) {
    return new RepositoryInfo(
        "main",
        new TreeMap<>(
            Map.of(
                "bucket",
                SeaweedFs.BUCKET,
                "base_path",
                basePath,
                "client",
                clientName,
                "buffer_size",
                "5mb")));
  }
}
