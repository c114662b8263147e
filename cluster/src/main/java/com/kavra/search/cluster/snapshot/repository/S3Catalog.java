package com.kavra.search.cluster.snapshot.repository;

import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.ABORTED;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.PENDING;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.SNAPSHOTS;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.joinPath;

import com.google.common.primitives.Bytes;
import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.snapshot.store.BlobInfo;
import com.kavra.search.cluster.snapshot.store.S3BlobStore;
import com.kavra.search.cluster.snapshot.store.S3BlobStore.ObjectVersion;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Changes the state of a snapshot by conditional writes to its manifest, {@code
 * kavra-snapshots/ID}.
 *
 * <p>The manifest of a pending snapshot is a random token. A commit replaces exactly that token
 * with the summary and the content, each encoded as a {@link StateFile}. A token never recurs, so a
 * deposed controller or a delayed request can neither replace nor revive a snapshot.
 */
record S3Catalog(S3BlobStore store) implements SnapshotCatalog {
  private static final String ROOT_MARKER = "kavra-repository";

  /** Shorter than any summary and content, so that a listing shows the state of each manifest. */
  private static final int TOKEN_BYTES = 16;

  /** Holds the summary, unless that has hundreds of indices or large metadata. */
  private static final int SUMMARY_PREFIX_BYTES = 8 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * Refuses the layout of {@link FileCatalog}, missing permissions, and a service that ignores
   * conditions of writes.
   */
  @Override
  public void createRepository() throws IOException {
    store.writeMarker(ROOT_MARKER);
    if (store.compareAndWrite(ROOT_MARKER, null, new byte[0])
        || store.compareAndWrite(ROOT_MARKER, '"' + "0".repeat(32) + '"', new byte[0])) {
      throw new IOException("the service ignores If-None-Match or If-Match in PutObject");
    }
    store.checkDeletionPermissions(RepositoryPaths.BLOBS);
    for (BlobInfo blob : store.listBlobs(SNAPSHOTS)) {
      if (!blob.path().equals(getManifestPath(RepositoryPaths.getSnapshotId(blob.path())))) {
        throw new IOException(
            store.formatLocation(blob.path())
                + " belongs to a repository of type [fs]; copy its files to a directory and register that, or choose another [base_path]");
      }
    }
  }

  @Override
  public String getRootMarkerPath() {
    return ROOT_MARKER;
  }

  @Override
  public List<String> listPendingIds() throws IOException {
    return store.listBlobs(PENDING).stream()
        .map(blob -> RepositoryPaths.getSnapshotId(blob.path()))
        .distinct()
        .toList();
  }

  @Override
  public PendingSnapshot readPendingSnapshot(String snapshotId, long clusterId) throws IOException {
    List<BlobInfo> markers = store.listBlobs(joinPath(PENDING, snapshotId));
    String attemptPrefix = RepositoryPaths.getAttemptPrefix(snapshotId, clusterId);
    return new PendingSnapshot(
            snapshotId,
            markers.stream().anyMatch(marker -> marker.path().startsWith(attemptPrefix)),
            0)
        .withModifications(markers);
  }

  @Override
  public List<String> listFinishedIds() throws IOException {
    return store.listBlobs(SNAPSHOTS).stream()
        .filter(manifest -> manifest.sizeBytes() > TOKEN_BYTES)
        .map(manifest -> RepositoryPaths.getSnapshotId(manifest.path()))
        .toList();
  }

  @Override
  public boolean isFinished(String snapshotId) throws IOException {
    return store
        .findVersion(getManifestPath(snapshotId))
        .filter(manifest -> manifest.sizeBytes() > TOKEN_BYTES)
        .isPresent();
  }

  /** An object is durable before it is visible. */
  @Override
  public void syncCommits() {}

  @Override
  public long readCommitEpochMillis(String snapshotId) throws IOException {
    // Listings give the times of blobs, and may be more precise than the Last-Modified header.
    return store.listBlobs(SNAPSHOTS).stream()
        .filter(manifest -> manifest.path().equals(getManifestPath(snapshotId)))
        .mapToLong(BlobInfo::modifiedEpochMillis)
        .findFirst()
        .orElse(0);
  }

  @Override
  public SnapshotSummary readSummary(String snapshotId) throws IOException {
    try {
      return decodeValue(
          snapshotId, readManifest(snapshotId, SUMMARY_PREFIX_BYTES), SnapshotSummary.CODEC);
    } catch (CorruptStateException _) {
      return decodeValue(
          snapshotId, readManifest(snapshotId, Integer.MAX_VALUE), SnapshotSummary.CODEC);
    }
  }

  @Override
  public SnapshotContent readContent(String snapshotId) throws IOException {
    ByteBuffer manifest = readManifest(snapshotId, Integer.MAX_VALUE);
    decodeValue(snapshotId, manifest, SnapshotSummary.CODEC);
    return decodeValue(snapshotId, manifest, SnapshotContent.CODEC);
  }

  /** Attempts share the token, so that a deposed controller cannot fence its successor. */
  @Override
  public @Nullable SnapshotAttempt beginAttempt(String snapshotId, long clusterId)
      throws IOException {
    store.writeMarker(RepositoryPaths.getAttemptPrefix(snapshotId, clusterId) + UUID.randomUUID());
    store.compareAndWrite(getManifestPath(snapshotId), null, generateToken());
    Optional<String> tokenTag = findTokenTag(snapshotId);
    if (store.hasBlob(joinPath(ABORTED, snapshotId))) {
      return null;
    }
    String entityTag = tokenTag.orElseThrow(() -> createNotPendingException(snapshotId));
    return (summary, content) -> commitSnapshot(entityTag, summary, content);
  }

  /** An attempt that reads the replaced token finds the marker afterwards. */
  @Override
  public void abortSnapshot(String snapshotId) throws IOException {
    store.writeMarker(joinPath(ABORTED, snapshotId));
    Optional<String> tokenTag = findTokenTag(snapshotId);
    if (tokenTag.isPresent()) {
      store.compareAndWrite(getManifestPath(snapshotId), tokenTag.get(), generateToken());
      if (findTokenTag(snapshotId).isPresent()) {
        store.deleteBlob(getManifestPath(snapshotId));
      }
    }
    deletePendingMarkers(snapshotId);
  }

  @Override
  public void deleteSnapshots(List<String> snapshotIds) throws IOException {
    for (String snapshotId : snapshotIds) {
      store.deleteBlob(getManifestPath(snapshotId));
    }
  }

  private void commitSnapshot(String tokenTag, SnapshotSummary summary, SnapshotContent content)
      throws IOException {
    byte[] manifest =
        Bytes.concat(
            StateFile.encodeValue(SnapshotSummary.CODEC, summary, FeatureVersion.V4),
            StateFile.encodeValue(SnapshotContent.CODEC, content, content.computeFeatureVersion()));
    boolean isWritten = store.compareAndWrite(getManifestPath(summary.id()), tokenTag, manifest);
    if (isWritten || isFinished(summary.id())) {
      deletePendingMarkers(summary.id());
    }
    if (!isWritten) {
      throw createNotPendingException(summary.id());
    }
  }

  /** Deletes the pins first, because the attempts' markers tell which cluster may clean up. */
  private void deletePendingMarkers(String snapshotId) throws IOException {
    List<BlobInfo> markers = new ArrayList<>(store.listBlobs(joinPath(PENDING, snapshotId)));
    markers.sort(Comparator.comparing(marker -> !marker.path().contains("@")));
    for (BlobInfo marker : markers) {
      store.deleteBlob(marker.path());
    }
  }

  /** Returns the entity tag of the manifest, if that is a token. */
  private Optional<String> findTokenTag(String snapshotId) throws IOException {
    return store
        .findVersion(getManifestPath(snapshotId))
        .filter(manifest -> manifest.sizeBytes() <= TOKEN_BYTES)
        .map(ObjectVersion::entityTag);
  }

  private ByteBuffer readManifest(String snapshotId, int maxLength) throws IOException {
    try {
      return ByteBuffer.wrap(store.readPrefix(getManifestPath(snapshotId), maxLength));
    } catch (NoSuchFileException e) {
      throw new CorruptStateException(e.getFile() + " is missing");
    }
  }

  private <T> T decodeValue(String snapshotId, ByteBuffer manifest, Codec<T> codec) {
    return StateFile.decodeValue(
        codec, manifest, store.formatLocation(getManifestPath(snapshotId)));
  }

  private NoSuchFileException createNotPendingException(String snapshotId) {
    return new NoSuchFileException(
        store.formatLocation(joinPath(PENDING, snapshotId)),
        null,
        "the snapshot was finished or deleted");
  }

  private static String getManifestPath(String snapshotId) {
    return joinPath(SNAPSHOTS, snapshotId);
  }

  private static byte[] generateToken() {
    byte[] token = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(token);
    return token;
  }
}
