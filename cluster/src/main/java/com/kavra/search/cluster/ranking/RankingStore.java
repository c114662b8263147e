package com.kavra.search.cluster.ranking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.controller.RankingFilePlanner;
import com.kavra.search.cluster.modelstore.ModelStore;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.ranking.RankingDefinition;
import com.kavra.search.model.ranking.RankingFile;
import com.kavra.search.transport.MessageType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every feature set and ranking model of the cluster map on this node's disk and in its
 * memory. The map names a file only once more than half of the nodes have stored it. Thread-safe.
 */
public final class RankingStore implements RankingSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(RankingStore.class);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /**
   * A file that the map does not name is kept this long, since a change that names it may still be
   * committed.
   */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** Asks a node to download and store the file with an id. The answer is whether it has. */
  private static final MessageType<Long, Boolean> COPY_FILE =
      new MessageType<>(
          "ranking.copy_file",
          Codec.of(BinaryWriter::writeLong, BinaryReader::readLong),
          Codec.of(BinaryWriter::writeBoolean, BinaryReader::readBoolean));

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private final ModelStore files;
  private final Map<Long, CompletableFuture<RankingDefinition>> definitionsById =
      new ConcurrentHashMap<>();
  private final Multiset<Long> uploadedIds = ConcurrentHashMultiset.create();

  /** Those of the newest map. Confined to the control executor. */
  private Set<Long> namedIds = Set.of();

  public RankingStore(
      NodeEnvironment environment, ClusterMapSource mapSource, ClusterAdmin admin, Path directory) {
    this.environment = environment;
    this.mapSource = mapSource;
    this.admin = admin;
    files = new ModelStore(environment, mapSource, ModelStore.Content.RANKING_FILES, directory);
    environment
        .transport()
        .register(
            COPY_FILE,
            (_, id) -> {
              retainUpload(id);
              return files
                  .loadModel(id)
                  .thenCompose(
                      bytes ->
                          bytes.isEmpty()
                              ? completedFuture(false)
                              : files.storeModel(id, bytes::get));
            });
  }

  /** Follows the map from now on. Called on the control executor. */
  public void start() {
    mapSource.addListener(this::followMap);
    followMap(mapSource.getMap());
  }

  @Override
  public CompletableFuture<RankingDefinition> obtainDefinition(StoredRankingFile file) {
    CompletableFuture<RankingDefinition> result = new CompletableFuture<>();
    CompletableFuture<RankingDefinition> known = definitionsById.putIfAbsent(file.fileId(), result);
    if (known != null) {
      return known;
    }
    var _ =
        readFile(file)
            .thenCompose(
                bytes ->
                    files
                        .storeModel(file.fileId(), () -> bytes)
                        .handleAsync(
                            (_, failure) -> {
                              if (failure != null) {
                                LOGGER.warn(
                                    "Cannot store [{}]: {}",
                                    file.formatKey(),
                                    failure.getMessage());
                              }
                              return RankingFile.decodeDefinition(bytes);
                            },
                            environment.fileExecutor()))
            .whenComplete(
                (definition, failure) -> {
                  if (failure == null) {
                    result.complete(definition);
                    return;
                  }
                  result.completeExceptionally(failure);
                  environment
                      .executor()
                      .schedule(
                          RETRY_DELAY,
                          () -> {
                            definitionsById.remove(file.fileId(), result);
                            if (namedIds.contains(file.fileId())) {
                              var _ = obtainDefinition(file);
                            }
                          });
                });
    return result;
  }

  /** Completes with the verified bytes of {@code file} from this node or another, or with a 503. */
  public CompletableFuture<byte[]> readFile(StoredRankingFile file) {
    return files
        .loadModel(file.fileId())
        .thenApply(
            bytes ->
                bytes.orElseThrow(
                    () ->
                        ErrorType.UNAVAILABLE.createException(
                            "no reachable node has the file of [%s]; if its nodes are lost, delete it and create it again",
                            file.formatKey())));
  }

  /**
   * Stores {@code file} on the nodes, and then names it in the map as {@code version}, which must
   * be the next.
   */
  public CompletableFuture<StoredRankingFile> publishFile(RankingFile file, long version) {
    ClusterMap map = mapSource.getMap();
    map.checkSupports(FeatureVersion.V6, "learning to rank");
    StoredRankingFile entry = file.createEntry(version);
    var _ = RankingFilePlanner.planPut(map, entry);
    retainUpload(entry.fileId());
    List<NodeInfo> peers =
        map.getNodes().stream()
            .filter(
                node ->
                    !node.id().equals(environment.getLocalNodeId()) && map.isReachable(node.id()))
            .toList();
    return files
        .storeModel(entry.fileId(), file::bytes)
        .thenCompose(_ -> environment.askNodes(peers, COPY_FILE, entry.fileId(), COPY_TIMEOUT))
        .thenCompose(
            answers -> {
              int copyCount = 1 + Collections.frequency(answers.values(), true);
              if (2 * copyCount <= map.getNodes().size()) {
                throw ErrorType.UNAVAILABLE.createException(
                    "only %d of %d nodes could store [%s], but more than half must",
                    copyCount, map.getNodes().size(), entry.formatKey());
              }
              return admin.putRankingFile(entry);
            })
        .thenApply(_ -> entry);
  }

  private void followMap(ClusterMap map) {
    Set<Long> ids = listFileIds(map);
    if (!ids.containsAll(namedIds)) {
      environment.executor().schedule(RETENTION, this::deleteUnusedFiles);
    }
    namedIds = ids;
    definitionsById.keySet().retainAll(ids);
    for (StoredRankingFile file : map.getRankingFiles().values()) {
      var _ = obtainDefinition(file);
    }
  }

  private void retainUpload(long id) {
    uploadedIds.add(id);
    environment
        .executor()
        .schedule(
            RETENTION,
            () -> {
              uploadedIds.remove(id);
              deleteUnusedFiles();
            });
  }

  /** This node's own map may be older than a file of which it has the last copy. */
  private void deleteUnusedFiles() {
    var _ =
        mapSource
            .confirmLatestMap()
            .thenCompose(
                map ->
                    files.retainModels(
                        Sets.union(
                            listFileIds(map),
                            Sets.union(uploadedIds.elementSet(), definitionsById.keySet()))))
            .exceptionally(
                _ -> {
                  environment.executor().schedule(RETENTION, this::deleteUnusedFiles);
                  return false;
                });
  }

  private static Set<Long> listFileIds(ClusterMap map) {
    return map.getRankingFiles().values().stream()
        .map(StoredRankingFile::fileId)
        .collect(Collectors.toSet());
  }
}
