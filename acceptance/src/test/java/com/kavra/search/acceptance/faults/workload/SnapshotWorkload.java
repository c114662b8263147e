package com.kavra.search.acceptance.faults.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.client.ErrorResponseException;
import com.kavra.search.client.RestClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Inserts documents, moves partitions, rolls over, and creates and deletes snapshots. One thread
 * calls the public methods.
 */
public final class SnapshotWorkload {
  private static final String INDEX = "listings";
  private static final String WAIT = "?wait_for_completion=true";
  private static final int BULK_SIZE = 100;
  private static final Duration BULK_INTERVAL = Duration.ofMillis(20);
  private static final Duration OPERATOR_INTERVAL = Duration.ofMillis(100);
  private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(1);

  private final List<RestClient> clients;
  private final RandomOperator operator;
  private final ClientLoops loops = new ClientLoops();
  private final Map<String, Integer> requiredCountsBySnapshot = new HashMap<>();
  private final List<String> confirmedSnapshots = new ArrayList<>();
  private volatile int acknowledgedCount;

  /** Creates the index and the repository, and starts the clients. */
  public SnapshotWorkload(List<RestClient> clients, long seed, VoterLimit voterLimit) {
    this.clients = clients;
    SplittableRandom random = new SplittableRandom(seed);
    clients
        .getFirst()
        .put(
            "/" + INDEX,
            "{\"settings\":{\"number_of_shards\":3,\"partitions_per_generation\":%d}}"
                .formatted(RandomOperator.SLOT_COUNT))
        .requireSuccess();
    clients
        .getFirst()
        .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\".\"}}")
        .requireSuccess();
    operator = new RandomOperator(clients, INDEX, random.split(), voterLimit);
    loops.startLoop(OPERATOR_INTERVAL, operator::runStep);
    startClient(BULK_INTERVAL, random.split(), (client, _) -> insertDocuments(client));
    startClient(SNAPSHOT_INTERVAL, random.split(), this::createOrDeleteSnapshot);
  }

  public void stop() {
    loops.stop();
  }

  /** Call it after {@link #stop}. */
  public void createLastSnapshot() {
    createSnapshot(clients.getFirst().withTimeout(Duration.ofMinutes(2)));
  }

  /**
   * Restores every snapshot, checks its documents, and returns a summary. Call it after {@link
   * #stop}.
   */
  public String checkSnapshots() {
    RestClient client = clients.getFirst();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                client
                        .get("/_kavra/stats")
                        .requireSuccess()
                        .at("/cluster/active_snapshot_jobs")
                        .asInt()
                    == 0);
    List<String> names =
        client
            .get("/_snapshot/backups/_all")
            .requireSuccess()
            .get("snapshots")
            .valueStream()
            .filter(snapshot -> snapshot.get("state").asString().equals("SUCCESS"))
            .map(snapshot -> snapshot.get("snapshot").asString())
            .toList();
    assertThat(names).isNotEmpty().containsAll(confirmedSnapshots);
    for (String name : names) {
      client
          .post(
              "/_snapshot/backups/" + name + "/_restore" + WAIT,
              "{\"rename_pattern\":\".+\",\"rename_replacement\":\"%s\"}".formatted(name))
          .requireSuccess();
      int requiredCount = requiredCountsBySnapshot.get(name);
      assertThat(Documents.countBelow(client, name, requiredCount))
          .as("documents from before %s", name)
          .isEqualTo(requiredCount);
      client.delete("/" + name).requireSuccess();
    }
    return "%d of %d snapshots restored, %d documents, %s"
        .formatted(
            names.size(), requiredCountsBySnapshot.size(), acknowledgedCount, operator.summarize());
  }

  private void startClient(
      Duration interval, RandomGenerator random, BiConsumer<RestClient, RandomGenerator> step) {
    loops.startLoop(
        interval,
        () -> {
          try {
            step.accept(
                clients.get(random.nextInt(clients.size())).withTimeout(Duration.ofSeconds(3)),
                random);
          } catch (UncheckedIOException | ErrorResponseException _) {
            // The node is down or cut off; the next step chooses again.
          }
        });
  }

  private void insertDocuments(RestClient client) {
    int firstId = acknowledgedCount;
    if (Documents.tryWriteRange(client, INDEX, firstId, firstId + BULK_SIZE)) {
      acknowledgedCount = firstId + BULK_SIZE;
    }
  }

  private void createOrDeleteSnapshot(RestClient client, RandomGenerator random) {
    if (random.nextInt(4) == 0 && !confirmedSnapshots.isEmpty()) {
      client.delete(
          "/_snapshot/backups/"
              + confirmedSnapshots.remove(random.nextInt(confirmedSnapshots.size())));
      return;
    }
    createSnapshot(client);
  }

  private void createSnapshot(RestClient client) {
    String name = "snapshot-" + requiredCountsBySnapshot.size();
    requiredCountsBySnapshot.put(name, acknowledgedCount);
    client.put("/_snapshot/backups/" + name + WAIT, "").requireSuccess();
    confirmedSnapshots.add(name);
  }
}
