package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/**
 * Writers that raise a counter in their own documents through all nodes, and remember each answer,
 * so that the stored documents can be compared with what the cluster promised.
 */
final class CounterWorkload implements AutoCloseable {
  private static final int DOCUMENTS_PER_WRITER = 40;
  private static final int UNKNOWN_OUTCOME_STATUS = 500;

  private final String index;
  private final List<RestClient> clients;
  private final List<Counter> counters = new ArrayList<>();
  private final List<Thread> writers = new ArrayList<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  /** One document. Confined to its writer until the workload has stopped. */
  private static final class Counter {
    final String id;
    final Set<Long> unknownValues = new HashSet<>();
    long lastAttemptedValue;
    long acknowledgedValue;
    long acknowledgedWriteCount;

    Counter(String id) {
      this.id = id;
    }
  }

  /** Starts {@code writerCount} threads that write to {@code index}, which must be empty. */
  CounterWorkload(String index, List<RestClient> clients, int writerCount) {
    this.index = index;
    this.clients = clients;
    for (int writer = 0; writer < writerCount; writer++) {
      List<Counter> ownCounters = new ArrayList<>();
      for (int i = 0; i < DOCUMENTS_PER_WRITER; i++) {
        ownCounters.add(new Counter(writer + "-" + i));
      }
      counters.addAll(ownCounters);
      Random random = new Random(writer);
      writers.add(Thread.ofPlatform().daemon().start(() -> runWriter(ownCounters, random)));
    }
  }

  /** Waits until {@code count} more writes have been acknowledged. */
  void waitForAcknowledgements(int count) {
    long expectedCount = acknowledgedCount.get() + count;
    await().atMost(Duration.ofSeconds(60)).until(() -> acknowledgedCount.get() >= expectedCount);
  }

  /** Returns every answer that was not a success, and every connection failure. */
  List<String> getErrors() {
    return List.copyOf(errors);
  }

  /** Asserts that no acknowledged write is lost, no refused one applied, and none applied twice. */
  void assertStoredDocumentsMatch(RestClient client) {
    assertThat(isStopped).as("the workload has stopped").isTrue();
    String query = "{\"version\":true,\"size\":%d}".formatted(counters.size() + 1);
    Map<String, JsonNode> hitsById = new HashMap<>();
    for (JsonNode hit :
        client.post("/" + index + "/_search", query).requireSuccess().at("/hits/hits")) {
      assertThat(hitsById.put(hit.get("_id").asString(), hit))
          .as("earlier hit with the id of %s", hit)
          .isNull();
    }
    for (Counter counter : counters) {
      JsonNode hit = hitsById.get(counter.id);
      long value = hit == null ? 0 : hit.at("/_source/counter").asLong();
      long version = hit == null ? 0 : hit.get("_version").asLong();
      Set<Long> expectedValues = new HashSet<>(counter.unknownValues);
      expectedValues.add(counter.acknowledgedValue);
      assertThat(value).as("counter of %s", counter.id).isIn(expectedValues);
      assertThat(version)
          .as("version of %s", counter.id)
          .isBetween(
              counter.acknowledgedWriteCount,
              counter.acknowledgedWriteCount + counter.unknownValues.size());
    }
  }

  @Override
  public void close() {
    isStopped = true;
    writers.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void runWriter(List<Counter> ownCounters, Random random) {
    while (!isStopped) {
      Counter counter = ownCounters.get(random.nextInt(ownCounters.size()));
      if (!writeNextValue(
          counter, clients.get(random.nextInt(clients.size())), random.nextInt(4) == 0)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      }
    }
  }

  /** A title change goes through the write buffer; a counter alone is a column update. */
  private boolean writeNextValue(Counter counter, RestClient client, boolean changesTitle) {
    long value = ++counter.lastAttemptedValue;
    String body =
        changesTitle || counter.acknowledgedValue == 0
            ? "{\"doc\":{\"counter\":%d,\"title\":\"listing %d\"},\"doc_as_upsert\":true}"
                .formatted(value, value)
            : "{\"doc\":{\"counter\":%d}}".formatted(value);
    try {
      RestResponse response = client.post("/" + index + "/_update/" + counter.id, body);
      if (response.isSuccess()) {
        counter.acknowledgedValue = value;
        counter.acknowledgedWriteCount++;
        acknowledgedCount.incrementAndGet();
        return true;
      }
      errors.add(response.toString());
      if (response.status() == UNKNOWN_OUTCOME_STATUS) {
        counter.unknownValues.add(value);
      }
    } catch (UncheckedIOException e) {
      errors.add(e.toString());
      counter.unknownValues.add(value);
    }
    return false;
  }
}
