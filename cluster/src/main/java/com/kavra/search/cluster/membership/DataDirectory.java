package com.kavra.search.cluster.membership;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.membership.StoredMembership.ClosedGroup;
import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.raft.storage.LogRollbackCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one node. Every method that touches them blocks.
 *
 * <pre>
 * member/membership        the node id and the last stored map
 * member/disk-epoch-{0,1}  written in turn, in place
 * member/expelled          the nodes that a recovery has expelled, if any
 * member/reserved-space    deleted when the disk is too full to replace member/membership
 * member/deletion-reserve  see {@link DeletionReserve}
 * member/groups/NAME/      one replica
 * member/models/ID         a codebook that the map names, from feature version 6
 * member/ranking/ID        a feature set or ranking model, from feature version 6
 * member/invalid           present once the directory must not be used again
 * quarantine/ID/           a former member/, kept until {@link #deleteQuarantine}
 * quarantined-replicas/NAME/ a removed replica that may hold unique data; never deleted
 * </pre>
 *
 * <p>A node whose {@code member/} is absent, damaged or marked invalid gets a new id (I11).
 */
public final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String MEMBER = "member";
  private static final String GROUPS = "groups";
  private static final String INVALID_MARKER = "invalid";
  private static final String RESERVED_SPACE = "reserved-space";
  private static final String QUARANTINE = "quarantine";

  private static final String QUARANTINED_REPLICAS = "quarantined-replicas";

  private static final String TRASH = "trash";
  private static final int EPOCH_FILE_COUNT = 2;

  private final Path root;
  private final StoredMembership initialMembership;
  private final StoredEpochs initialEpochs;
  private final List<NodeId> initiallyExpelledNodes;
  private final DeletionReserve deletionReserve;
  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile EpochRecord epochRecord = EpochRecord.NONE;
  private int nextEpochFile;

  private DataDirectory(Path root) {
    this.root = root;
    Path member = root.resolve(MEMBER);
    if (DurableFiles.existsUnchecked(member.resolve(INVALID_MARKER))) {
      throw new CorruptStateException(member + " was marked invalid");
    }
    initialMembership = getMembershipFile(member).read();
    initialEpochs = readNewestEpochs(member);
    deletionReserve = new DeletionReserve(member.resolve("deletion-reserve"));
    initiallyExpelledNodes =
        DurableFiles.existsUnchecked(getExpulsionFile().path())
            ? getExpulsionFile().read().nodeIds()
            : List.of();
  }

  /**
   * Returns whether {@code root} has never held a member, the only case in which it may found a
   * cluster.
   */
  public static boolean isEmpty(Path root) {
    return !DurableFiles.existsUnchecked(root.resolve(MEMBER))
        && listEntries(root.resolve(QUARANTINE)).isEmpty();
  }

  /** Returns the stored map, or an empty one if it is absent or damaged. Changes no file. */
  public static ClusterMap readStoredMap(Path root) {
    try {
      return ClusterMap.EMPTY.apply(getMembershipFile(root.resolve(MEMBER)).read().map());
    } catch (CorruptStateException _) {
      return ClusterMap.EMPTY;
    }
  }

  /**
   * Opens {@code root}, giving it a new member if it has no valid one.
   *
   * @param bootstrap whether an empty directory founds a cluster whose only node is {@code node}
   */
  public static DataDirectory open(
      Path root, NodeDescription node, boolean bootstrap, RandomGenerator random)
      throws IOException {
    return open(root, node, bootstrap, FeatureVersion.LATEST, random);
  }

  /** Lets a test found a cluster with an earlier {@code foundingVersion}. */
  public static DataDirectory open(
      Path root,
      NodeDescription node,
      boolean bootstrap,
      FeatureVersion foundingVersion,
      RandomGenerator random)
      throws IOException {
    boolean foundsCluster = bootstrap && isEmpty(root);
    NodeId newNodeId = NodeId.generate(random);
    DurableFiles.createDirectories(root);
    emptyTrash(root);
    if (DurableFiles.exists(root.resolve(MEMBER))) {
      try {
        return new DataDirectory(root);
      } catch (CorruptStateException e) {
        Path quarantined = root.resolve(QUARANTINE).resolve("before-" + newNodeId);
        LOGGER.warn(
            "{}. Moving the data to {} and rejoining as a new member", e.getMessage(), quarantined);
        moveDirectory(root.resolve(MEMBER), quarantined);
      }
    }
    createMember(
        root,
        newNodeId,
        foundsCluster
            ? createFirstMap(node.toNodeInfo(newNodeId), foundingVersion, random)
            : ClusterMap.EMPTY);
    return new DataDirectory(root);
  }

  /**
   * Compares this directory with its {@link EpochRecord} in {@code recordDirectory}, and keeps that
   * record from now on. Call it before the node starts.
   *
   * @throws IOException if the directory of a sole voter was rolled back, and {@code seeds} names
   *     no other node
   */
  public void openEpochRecord(Path recordDirectory, List<InetSocketAddress> seeds)
      throws IOException {
    ClusterMap map = getInitialMap();
    NodeInfo node = map.findNode(getNodeId());
    boolean isSoleVoter =
        node != null && map.getMetadataGroup().getVotersAndJoiners().equals(List.of(getNodeId()));
    epochRecord =
        EpochRecord.open(
            recordDirectory,
            initialEpochs.history(),
            isSoleVoter,
            findRolledBackLogs(map, recordDirectory));
    String message = epochRecord.findRollbackMessage();
    if (message != null
        && node != null
        && seeds.stream().allMatch(node.getTransportAddress()::equals)) {
      throw new IOException(message);
    }
  }

  /** Only a group without another voter counts. The peers of any other restore its entries. */
  private Set<GroupId> findRolledBackLogs(ClusterMap map, Path recordDirectory) {
    Map<GroupId, GroupMembership> groups = new TreeMap<>();
    groups.put(MetadataReplica.GROUP_ID, map.getMetadataGroup());
    map.getShards()
        .forEach(shard -> groups.put(ShardService.toGroupId(shard.id()), shard.membership()));
    groups.values().removeIf(group -> !group.getVotersAndJoiners().equals(List.of(getNodeId())));
    getInitiallyClosedGroups().forEach(closed -> groups.remove(closed.groupId()));
    Map<GroupId, Long> minimumIndexes = new HashMap<>();
    initialEpochs.logs().forEach(log -> minimumIndexes.put(log.groupId(), log.index()));
    return groups.keySet().stream()
        .filter(
            groupId ->
                LogRollbackCheck.isOlderCopy(
                    getGroupDirectory(groupId).resolve("log").resolve("log"),
                    recordDirectory.resolve(groupId.name()),
                    minimumIndexes.getOrDefault(groupId, 0L)))
        .collect(Collectors.toUnmodifiableSet());
  }

  EpochRecord getEpochRecord() {
    return epochRecord;
  }

  public NodeId getNodeId() {
    return initialMembership.nodeId();
  }

  /** Returns the map that was stored when the directory was opened. */
  public ClusterMap getInitialMap() {
    return ClusterMap.EMPTY.apply(initialMembership.map());
  }

  /** Returns the addresses of the nodes that quarantined members knew, which serve as seeds. */
  public List<InetSocketAddress> readFormerPeerAddresses() {
    return readFormerMembers().stream()
        .flatMap(member -> ClusterMap.EMPTY.apply(member.map()).getNodes().stream())
        .map(NodeInfo::getTransportAddress)
        .toList();
  }

  List<NodeId> readFormerNodeIds() {
    return readFormerMembers().stream().map(StoredMembership::nodeId).toList();
  }

  private List<StoredMembership> readFormerMembers() {
    List<StoredMembership> members = new ArrayList<>();
    for (Path quarantined : listEntries(root.resolve(QUARANTINE))) {
      try {
        members.add(getMembershipFile(quarantined).read());
      } catch (CorruptStateException | UncheckedIOException e) {
        LOGGER.debug("No former member in {}", quarantined, e);
      }
    }
    return members;
  }

  public List<NodeId> getInitiallyExpelledNodes() {
    return initiallyExpelledNodes;
  }

  public void writeExpelledNodes(List<NodeId> nodeIds) {
    getExpulsionFile().replace(new MapChange.ExpelNodes(nodeIds));
  }

  StoredEpochs getInitialEpochs() {
    return initialEpochs;
  }

  List<GroupId> getInitiallyCreatedGroups() {
    return initialMembership.createdGroups();
  }

  List<ClosedGroup> getInitiallyClosedGroups() {
    return initialMembership.closedGroups();
  }

  /** Returns the directory of the model store, which may not exist. */
  public Path getModelDirectory() {
    return root.resolve(MEMBER).resolve("models");
  }

  /** Returns the directory of the feature sets and ranking models, which may not exist. */
  public Path getRankingDirectory() {
    return root.resolve(MEMBER).resolve("ranking");
  }

  Path getGroupDirectory(GroupId groupId) {
    return root.resolve(MEMBER).resolve(GROUPS).resolve(groupId.name());
  }

  /**
   * Creates the directory of a new replica, or checks that of an existing one.
   *
   * @throws CorruptLogException if an existing replica has no log file, and so would start as a new
   *     one
   */
  void prepareGroupDirectory(GroupId groupId, boolean isNew) throws IOException {
    Path directory = getGroupDirectory(groupId);
    DurableFiles.createDirectories(directory);
    checkListable(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      if (!isNew
          && paths.noneMatch(
              path -> path.startsWith(directory.resolve("log")) && Files.isRegularFile(path))) {
        throw new CorruptLogException("the log in " + directory + " is missing");
      }
    }
  }

  /** Returns the groups that have a directory, including any whose creation was interrupted. */
  List<GroupId> listGroups() {
    return listEntries(root.resolve(MEMBER).resolve(GROUPS)).stream()
        .map(path -> new GroupId(path.getFileName().toString()))
        .toList();
  }

  /** Deletes a replica. A crash leaves all of it or none. */
  void deleteGroup(GroupId groupId) throws IOException {
    if (DurableFiles.exists(getGroupDirectory(groupId))) {
      Path discarded = findUnusedTrashPath(root, groupId.name());
      moveDirectory(getGroupDirectory(groupId), discarded);
      DurableFiles.deleteRecursively(discarded);
    }
  }

  /** Moves a replica that may hold the only copy of a write to the quarantine, or deletes it. */
  void quarantineOrDeleteGroup(GroupId groupId, ClusterMap map) throws IOException {
    Path directory = getGroupDirectory(groupId);
    boolean isLastCopy =
        ReplicaSuccession.assessGroup(groupId, map) == ReplicaSuccession.LOST
            && DurableFiles.exists(directory);
    if (!isLastCopy && !new ShardDirectory(directory).mayHoldUniqueData()) {
      deleteGroup(groupId);
      return;
    }
    Path quarantined = findUnusedPath(root.resolve(QUARANTINED_REPLICAS), groupId.name());
    moveDirectory(directory, quarantined);
    LOGGER.warn(
        "Moved the replica of {} to {}, because {}. Delete it to free its disk space",
        groupId,
        quarantined,
        isLastCopy ? "its shard has no intact copy" : "it differed from others");
  }

  /** Works on a full disk too, because a replica is deleted only after this file says so. */
  void writeMembership(ClusterMap map, List<GroupId> createdGroups, List<ClosedGroup> closedGroups)
      throws IOException {
    StateFile<StoredMembership> file = getMembershipFile(root.resolve(MEMBER));
    StoredMembership membership =
        new StoredMembership(getNodeId(), map.toUpdate(), createdGroups, closedGroups);
    Path reservedSpace = root.resolve(MEMBER).resolve(RESERVED_SPACE);
    try {
      file.replace(membership, map.getRequiredFeatureVersion());
    } catch (UncheckedIOException e) {
      if (!Files.deleteIfExists(reservedSpace)) {
        throw e;
      }
      file.replace(membership, map.getRequiredFeatureVersion());
    }
    try {
      long sizeBytes = Files.size(file.path());
      if (!Files.exists(reservedSpace) || Files.size(reservedSpace) < sizeBytes * 3 / 2) {
        Files.write(
            reservedSpace, new byte[Math.toIntExact(2 * sizeBytes)], StandardOpenOption.CREATE);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot reserve space in {}; the next write tries again", reservedSpace, e);
    }
  }

  /** Overwrites the older epoch file, so that a crash leaves the newer. One call at a time. */
  void writeEpochs(StoredEpochs epochs) {
    getEpochFile(root.resolve(MEMBER), nextEpochFile).overwrite(epochs);
    nextEpochFile = (nextEpochFile + 1) % EPOCH_FILE_COUNT;
    epochRecord.recordEpoch(epochs.history().getCurrentEpoch());
    try {
      freeBytes = Files.getFileStore(root).getUsableSpace();
      deletionReserve.allocateIfMissing(freeBytes);
    } catch (IOException e) {
      LOGGER.debug("Cannot measure or reserve space in {}; the next write tries again", root, e);
    }
  }

  public DeletionReserve getDeletionReserve() {
    return deletionReserve;
  }

  /** Returns the free disk space as of the last {@link #writeEpochs}, without blocking. */
  long getFreeBytes() {
    return freeBytes;
  }

  /** Makes the next {@link #open} quarantine the current member. */
  void markInvalid(String reason) throws IOException {
    Files.writeString(root.resolve(MEMBER).resolve(INVALID_MARKER), reason);
    DurableFiles.syncDirectory(root.resolve(MEMBER));
  }

  /** Deletes the node id and the map of a member that has stopped. */
  void deleteMembership() throws IOException {
    Files.deleteIfExists(getMembershipFile(root.resolve(MEMBER)).path());
    DurableFiles.syncDirectory(root.resolve(MEMBER));
  }

  /**
   * Deletes the former members whose replicas the cluster has replaced. One that a recovery went on
   * without, and a replica that differed from others, may have the only copy of acknowledged
   * writes, so only an operator deletes them. One with a replica of a shard that has no reachable
   * voter is kept too.
   */
  void deleteQuarantine(ClusterMap map) throws IOException {
    boolean isAnyKept = false;
    for (Path quarantined : listEntries(root.resolve(QUARANTINE))) {
      if (mayHoldUniqueData(quarantined, map) || wasExpelled(quarantined, map)) {
        isAnyKept = true;
        LOGGER.warn(
            "Keeping {}, which may hold writes that the cluster has lost. Delete it to free its disk space",
            quarantined);
      } else {
        DurableFiles.deleteRecursively(quarantined);
      }
    }
    if (!isAnyKept) {
      Files.deleteIfExists(root.resolve(QUARANTINE));
    }
  }

  private static boolean mayHoldUniqueData(Path quarantined, ClusterMap map) {
    return listEntries(quarantined.resolve(GROUPS)).stream()
        .anyMatch(
            directory ->
                new ShardDirectory(directory).mayHoldUniqueData()
                    || ReplicaSuccession.assessGroup(
                            new GroupId(directory.getFileName().toString()), map)
                        != ReplicaSuccession.REPLACED);
  }

  private static boolean wasExpelled(Path member, ClusterMap map) {
    try {
      StoredMembership membership = getMembershipFile(member).read();
      return map.getExpelledNodes().contains(membership.nodeId())
          || map.hasLostMember(membership.nodeId(), membership.map().version());
    } catch (CorruptStateException _) {
      return !map.getExpelledNodes().isEmpty();
    }
  }

  private StoredEpochs readNewestEpochs(Path member) {
    StoredEpochs newest = null;

    for (int fileNumber = 0; fileNumber < EPOCH_FILE_COUNT; fileNumber++) {
      try {
        StoredEpochs epochs = getEpochFile(member, fileNumber).read();
        if (newest == null
            || DiskEpoch.OLDEST_FIRST.compare(
                    epochs.history().getCurrentEpoch(), newest.history().getCurrentEpoch())
                > 0) {
          newest = epochs;
          nextEpochFile = (fileNumber + 1) % EPOCH_FILE_COUNT;
        }

      } catch (CorruptStateException e) {
        LOGGER.info(
            "Ignoring an epoch file, which a crash can leave half written: {}", e.getMessage());
      }
    }
    if (newest == null) {
      throw new CorruptStateException(member + " has no readable disk epoch");
    }
    return newest;
  }

  private static void createMember(Path root, NodeId nodeId, ClusterMap map) throws IOException {
    Path staging = findUnusedTrashPath(root, MEMBER);
    DurableFiles.createDirectories(staging.resolve(GROUPS));
    for (int fileNumber = 0; fileNumber < EPOCH_FILE_COUNT; fileNumber++) {
      getEpochFile(staging, fileNumber)
          .overwrite(new StoredEpochs(DiskHistory.INITIAL, List.of(), List.of()));
    }
    getMembershipFile(staging)
        .replace(
            new StoredMembership(nodeId, map.toUpdate(), List.of(), List.of()),
            map.getRequiredFeatureVersion());
    moveDirectory(staging, root.resolve(MEMBER));
  }

  /** Nothing reads the trash, so files that cannot be deleted only take disk space. */
  private static void emptyTrash(Path root) {
    for (Path entry : listEntries(root.resolve(TRASH))) {
      try {
        DurableFiles.deleteRecursively(entry);
      } catch (IOException | UncheckedIOException e) {
        LOGGER.warn("Cannot delete {}. Delete it to free its disk space", entry, e);
      }
    }
  }

  private static Path findUnusedTrashPath(Path root, String name) {
    return findUnusedPath(root.resolve(TRASH), name);
  }

  private static Path findUnusedPath(Path parent, String name) {
    Path path = parent.resolve(name);
    for (int suffix = 1; Files.exists(path); suffix++) {
      path = path.resolveSibling(name + "." + suffix);
    }
    return path;
  }

  private static ClusterMap createFirstMap(
      NodeInfo founder, FeatureVersion version, RandomGenerator random) {
    return ClusterMap.EMPTY.applyChanges(
        List.of(
            new MapChange.Initialize(random.nextLong(1, Long.MAX_VALUE), 0, 1),
            new MapChange.SetFeatureVersion(version, version),
            new MapChange.PutNode(founder),
            new MapChange.PutMetadataGroup(GroupMembership.create(List.of(founder.id())))));
  }

  private static void moveDirectory(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(requireNonNull(target.getParent()));
    DurableFiles.renameDurably(source, target);
    DurableFiles.syncDirectory(requireNonNull(source.getParent()));
  }

  /** Lists {@code directory} and its subdirectories. */
  private static void checkListable(Path directory) throws UnreadableLogException {
    try {
      for (Path entry : DurableFiles.listDirectory(directory)) {
        if (!Files.isRegularFile(entry)) {
          checkListable(entry);
        }
      }
    } catch (NoSuchFileException _) {
      // The replica's previous run deletes files in the background.
    } catch (IOException e) {
      throw e instanceof UnreadableLogException nested
          ? nested
          : new UnreadableLogException(directory, e);
    }
  }

  private static List<Path> listEntries(Path directory) {
    if (!DurableFiles.existsUnchecked(directory) || Files.isRegularFile(directory)) {
      return List.of();
    }
    try {
      return DurableFiles.listDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StateFile<MapChange.ExpelNodes> getExpulsionFile() {
    return new StateFile<>(
        root.resolve(MEMBER).resolve("expelled"), Codec.ofRecord(MapChange.ExpelNodes.class));
  }

  private static StateFile<StoredMembership> getMembershipFile(Path member) {
    return new StateFile<>(member.resolve("membership"), StoredMembership.CODEC);
  }

  private static StateFile<StoredEpochs> getEpochFile(Path member, int fileNumber) {
    return new StateFile<>(member.resolve("disk-epoch-" + fileNumber), StoredEpochs.CODEC);
  }
}
