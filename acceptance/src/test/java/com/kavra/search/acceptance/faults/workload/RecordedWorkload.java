package com.kavra.search.acceptance.faults.workload;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.faults.history.Command;
import com.kavra.search.acceptance.faults.history.Filter;
import com.kavra.search.acceptance.faults.history.History;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Write;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Concurrent writers, readers and an operator on a new index, with every answer recorded.
 *
 * <p>Each client stays with one node. A node that is cut off therefore keeps receiving reads and
 * writes, and a paused one blocks only its own clients. One thread calls the public methods.
 */
public final class RecordedWorkload {
  /** In an index with this prefix, most updates of numbers are scripts with a loop. */
  public static final String SCRIPTED_INDEX_PREFIX = "scripts-";

  private static final int CLIENT_PAIRS_PER_NODE = 2;
  private static final int MAX_BULK_SIZE = 24;

  /** Large enough that each shard prepares its part on several threads. */
  private static final int LARGE_BULK_SIZE = 1200;

  private static final int SEARCH_KEY_COUNT = 24;
  private static final int SCAN_KEY_COUNT = 500;
  private static final Duration CLIENT_INTERVAL = Duration.ofMillis(15);
  private static final Duration OPERATOR_INTERVAL = Duration.ofMillis(250);
  private static final Duration NAME_OPERATOR_INTERVAL = Duration.ofMillis(700);
  private static final Duration NAME_CLIENT_INTERVAL = Duration.ofMillis(100);
  private static final Duration FILLER_INTERVAL = Duration.ofMillis(100);
  private static final Duration LARGE_BULK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  /** The short ones expire during faults, which produces refusals and unknown outcomes. */
  private static final List<Duration> SERVER_TIMEOUTS =
      List.of(SHORT_TIMEOUT, Duration.ofMillis(500), Duration.ofSeconds(5));

  private final HistoryRecorder recorder = new HistoryRecorder();
  private final KeySpace keySpace = new KeySpace();
  private final AtomicLong lastWriteId = new AtomicLong();
  private final List<WriteClient> writeClients = new ArrayList<>();
  private final List<ReadClient> readClients = new ArrayList<>();
  private final ClientLoops loops = new ClientLoops();
  private final String indexName;
  private final SplittableRandom seedRandom;
  private final RandomOperator operator;
  private final FillerLoader fillerLoader;
  private final List<NameWorkload> nameWorkloads;
  private volatile int lastWrittenKey;

  public RecordedWorkload(
      List<RestClient> nodeClients, String indexName, long seed, VoterLimit voterLimit) {
    this.indexName = indexName;
    seedRandom = new SplittableRandom(seed);
    List<RestClient> clients =
        nodeClients.stream().map(client -> client.withTimeout(CLIENT_TIMEOUT)).toList();
    operator = new RandomOperator(clients, indexName, seedRandom.split(), voterLimit);
    fillerLoader = new FillerLoader(clients, indexName, seedRandom.split());
    nameWorkloads =
        List.of(
            new NameWorkload(clients, "recreated-" + indexName, /* isAlias= */ false, recorder),
            new NameWorkload(clients, "alias-" + indexName, /* isAlias= */ true, recorder));
    for (int i = 0; i < clients.size(); i++) {
      writeClients.add(new WriteClient(i, clients.get(i), indexName, recorder));
      readClients.add(new ReadClient(i, clients.get(i), indexName, recorder));
    }
  }

  /** Creates and fills the index, and starts the clients. */
  public void start() {
    createIndex(
        "{\"number_of_shards\":3,\"partitions_per_generation\":%d}"
            .formatted(RandomOperator.SLOT_COUNT));
    startClients();
    RandomGenerator bulkRandom = seedRandom.split();
    loops.startLoop(LARGE_BULK_INTERVAL, () -> sendLargeBulk(bulkRandom));
    loops.startLoop(OPERATOR_INTERVAL, operator::runStep);
    loops.startLoop(FILLER_INTERVAL, fillerLoader::sendBulk);
    nameWorkloads.forEach(this::startNameWorkload);
  }

  /** Creates the index with the JSON object {@code settings}, and writes every key. */
  public void createIndex(String settings) {
    String definition =
        "{\"settings\":%s,\"mappings\":%s}".formatted(settings, ListingJson.MAPPINGS);
    if (ListingVectors.isUsedBy(indexName)) {
      ObjectNode json = (ObjectNode) Json.MAPPER.readTree(definition);
      ListingVectors.addToDefinition(json);
      definition = json.toString();
    }
    getAdminClient().put("/" + indexName, definition).requireSuccess();
    writeAllKeys();
  }

  /** Starts only the writers and readers of the keys, which leaves placement to the cluster. */
  public void startClients() {
    for (int i = 0; i < CLIENT_PAIRS_PER_NODE * writeClients.size(); i++) {
      int nodeIndex = i % writeClients.size();
      RandomGenerator writeRandom = seedRandom.split();
      RandomGenerator readRandom = seedRandom.split();
      loops.startLoop(CLIENT_INTERVAL, () -> sendRandomWrite(nodeIndex, writeRandom));
      loops.startLoop(CLIENT_INTERVAL, () -> sendRandomRead(nodeIndex, readRandom));
    }
    for (WriteClient client : writeClients) {
      RandomGenerator random = seedRandom.split();
      loops.startLoop(CLIENT_INTERVAL, () -> sendWriteThenRead(client, random));
    }
  }

  /** Stops the clients, and waits for their last requests. */
  public void stop() {
    loops.stop();
  }

  /**
   * Reads every key through every node, writes every key, and reads again. The write reveals each
   * document's final version, tombstones included. Throws if the cluster makes no progress.
   */
  public void recordFinalState() {
    readAllKeys();
    writeAllKeys();
    readAllKeys();
  }

  public void deleteIndex() {
    getAdminClient().delete("/" + indexName).requireSuccess();
    nameWorkloads.forEach(workload -> workload.deleteIndices(getAdminClient()));
  }

  public History getHistory() {
    return recorder.toHistory();
  }

  /** Returns the numbers of operations. Call it after {@link #stop}. */
  public String summarize() {
    return getHistory().summarize()
        + ", "
        + operator.summarize()
        + nameWorkloads.stream().map(NameWorkload::summarize).collect(joining(", ", ", ", ""));
  }

  private RestClient getAdminClient() {
    return writeClients.getFirst().client().withTimeout(PROGRESS_TIMEOUT);
  }

  private void startNameWorkload(NameWorkload workload) {
    RandomGenerator operatorRandom = seedRandom.split();
    loops.startLoop(NAME_OPERATOR_INTERVAL, () -> workload.runOperatorStep(operatorRandom));
    for (ReadClient client : readClients) {
      RandomGenerator random = seedRandom.split();
      loops.startLoop(NAME_CLIENT_INTERVAL, () -> workload.sendRequest(client.nodeIndex(), random));
    }
  }

  private void sendRandomWrite(int nodeIndex, RandomGenerator random) {
    int commandCount = random.nextInt(3) == 0 ? random.nextInt(2, MAX_BULK_SIZE) : 1;
    List<Command> commands = new ArrayList<>();
    if (random.nextInt(8) == 0) {
      int key = keySpace.chooseKey(random);
      readClients
          .get(nodeIndex)
          .read(Read.Kind.GET, key, key + 1, Filter.NONE)
          .filter(body -> body.get("found").asBoolean())
          .map(
              body ->
                  new Command(
                      lastWriteId.incrementAndGet(),
                      key,
                      Command.Kind.CONDITIONAL_UPDATE,
                      body.get("_version").asLong(),
                      body.get("_seq_no").asLong()))
          .ifPresent(commands::add);
    }
    while (commands.size() < commandCount) {
      commands.add(createRandomCommand(random));
    }
    Duration timeout = SERVER_TIMEOUTS.get(random.nextInt(SERVER_TIMEOUTS.size()));
    Write write = writeClients.get(nodeIndex).send(commands, timeout).getFirst();
    if (write.hasVersion()) {
      lastWrittenKey = write.command().key();
    }
  }

  private void sendLargeBulk(RandomGenerator random) {
    List<Command> commands =
        Stream.generate(() -> createRandomCommand(random)).limit(LARGE_BULK_SIZE).toList();
    writeClients.get(random.nextInt(writeClients.size())).send(commands, SERVER_TIMEOUTS.getLast());
  }

  /**
   * Reads a write back at once through any node. The timeouts are short, because staleness shows
   * during a fault, when the other clients are mostly blocked on unavailable shards.
   */
  private void sendWriteThenRead(WriteClient client, RandomGenerator random) {
    Command command = createRandomCommand(random);
    if (client.send(List.of(command), SHORT_TIMEOUT).getFirst().hasVersion()) {
      readClients
          .get(random.nextInt(readClients.size()))
          .withTimeout(SHORT_TIMEOUT)
          .read(
              random.nextBoolean() ? Read.Kind.GET : Read.Kind.SEARCH,
              command.key(),
              command.key() + 1,
              Filter.NONE);
    }
  }

  private Command createRandomCommand(RandomGenerator random) {
    int key = keySpace.chooseKey(random);
    if (KeySpace.hasFixedText(key)) {
      return new Command(lastWriteId.incrementAndGet(), key, Command.Kind.UPDATE_NUMBERS);
    }
    Command.Kind kind =
        switch (random.nextInt(12)) {
          case 0 -> Command.Kind.INDEX;
          case 1 -> Command.Kind.UPSERT;
          case 2, 3 -> Command.Kind.CREATE;
          case 4, 5 -> Command.Kind.UPDATE_TEXT;
          case 6, 7, 8 ->
              KeySpace.isDeletable(key) ? Command.Kind.DELETE : Command.Kind.UPDATE_NUMBERS;
          default -> Command.Kind.UPDATE_NUMBERS;
        };
    return new Command(lastWriteId.incrementAndGet(), key, kind);
  }

  private void sendRandomRead(int nodeIndex, RandomGenerator random) {
    ReadClient client = readClients.get(nodeIndex);
    int key = random.nextBoolean() ? lastWrittenKey : keySpace.chooseKey(random);
    Read.Kind kind = Read.Kind.values()[random.nextInt(Read.Kind.values().length)];
    Filter.Kind filterKind = Filter.Kind.values()[random.nextInt(Filter.Kind.values().length)];
    var filter = new Filter(filterKind, random.nextInt(Listing.VARIANT_COUNT));
    if (kind == Read.Kind.GET) {
      client.read(kind, key, key + 1, Filter.NONE);
    } else if (!kind.returnsAllMatches() && random.nextInt(3) == 0) {
      client.read(kind, 0, keySpace.getKeyCount(), filter);
    } else {
      int fromKey = key - key % SEARCH_KEY_COUNT;
      client.read(kind, fromKey, fromKey + SEARCH_KEY_COUNT, filter);
    }
  }

  private void readAllKeys() {
    for (ReadClient client : readClients) {
      for (int key = 0; key < keySpace.getKeyCount(); key += SCAN_KEY_COUNT) {
        int fromKey = key;
        waitForProgress(
            "a search through node " + client.nodeIndex(),
            () ->
                client
                    .read(Read.Kind.SORTED_SEARCH, fromKey, fromKey + SCAN_KEY_COUNT, Filter.NONE)
                    .isPresent());
      }
    }
  }

  /** Replaces every document, each node coordinating a share. */
  private void writeAllKeys() {
    for (WriteClient client : writeClients) {
      waitForProgress(
          "a bulk request through node " + client.nodeIndex(),
          () -> {
            List<Command> commands =
                IntStream.range(0, keySpace.getKeyCount())
                    .filter(key -> key % writeClients.size() == client.nodeIndex())
                    .mapToObj(
                        key -> new Command(lastWriteId.incrementAndGet(), key, Command.Kind.INDEX))
                    .toList();
            return client.send(commands, SERVER_TIMEOUTS.getLast()).stream()
                .allMatch(Write::hasVersion);
          });
    }
  }

  private static void waitForProgress(String description, Callable<Boolean> attempt) {
    await(description)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(PROGRESS_TIMEOUT)
        .until(attempt);
  }
}
