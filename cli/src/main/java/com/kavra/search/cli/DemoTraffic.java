package com.kavra.search.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The demo's listings, updates and searches, at a rate that suits a laptop. */
final class DemoTraffic {
  private static final long SEED = 1;
  private static final int LOAD_BATCH_SIZE = 1000;
  private static final int SEARCHES_PER_ROUND = 20;
  private static final int UPDATES_PER_ROUND = 2 * SEARCHES_PER_ROUND;
  private static final Duration ROUND_PAUSE = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final String PROBE_SEARCH =
      """
      {"query": {"bool": {"filter": [{"ids": {"values": ["probe"]}}, {"term": {"price": %d}}]}}}\
      """;

  private final List<RestClient> clients;
  private final ListingGenerator listings;
  private final UpdateGenerator updates;
  private final SearchGenerator searches;
  private int roundCount;

  DemoTraffic(List<RestClient> clients, int listingCount) {
    this.clients = clients;
    this.listings = new ListingGenerator(SEED, listingCount);
    this.updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, SEED);
    this.searches = new SearchGenerator(listings, SEED);
  }

  void loadListings(Map<String, Object> indexSettings) {
    RestClient client = clients.getFirst();
    String definition =
        "{\"settings\":%s,\"mappings\":%s}"
            .formatted(Json.MAPPER.writeValueAsString(indexSettings), Listing.MAPPINGS_JSON);
    client.put("/listings", definition).requireSuccess();
    for (int start = 0; start < listings.getListingCount(); start += LOAD_BATCH_SIZE) {
      IntStream numbers =
          IntStream.range(start, Math.min(start + LOAD_BATCH_SIZE, listings.getListingCount()));
      sendBulk(client, numbers.mapToObj(n -> new Update.Create(listings.generateListing(n))));
    }
  }

  /** Runs rounds of traffic, and prints the totals every few seconds. */
  void run(int durationSeconds) {
    long startNanos = System.nanoTime();
    Duration elapsed = Duration.ZERO;
    Duration nextReport = REPORT_INTERVAL;
    while (elapsed.toSeconds() < durationSeconds) {
      try {
        runRound();
      } catch (UncheckedIOException e) {
        System.err.println(e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(ROUND_PAUSE);
      elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(nextReport) >= 0 || elapsed.toSeconds() >= durationSeconds) {
        nextReport = elapsed.plus(REPORT_INTERVAL);
        System.out.printf(
            "%d updates, %d searches, %d price changes each found at once through another node%n",
            (long) roundCount * UPDATES_PER_ROUND,
            (long) roundCount * SEARCHES_PER_ROUND,
            roundCount);
      }
    }
  }

  /** Sends one scan and one result page with facets. */
  void sendExpensiveSearches() {
    for (Search search :
        List.of(searches.generateExpensiveSearch(), searches.generateResultPage())) {
      clients.getFirst().post("/listings/_search", search.toJson()).requireSuccess();
    }
  }

  /** Sends a bulk of updates and some simple searches, and checks read-after-write. */
  void runRound() {
    RestClient writer = clients.get(roundCount % clients.size());
    RestClient reader = clients.get((roundCount + 1) % clients.size());
    sendBulk(writer, Stream.generate(updates::generateUpdate).limit(UPDATES_PER_ROUND));
    for (int i = 0; i < SEARCHES_PER_ROUND; i++) {
      reader.post("/listings/_search", searches.generateSimpleSearch().toJson()).requireSuccess();
    }
    int price = 1000 + roundCount;
    writer
        .post(
            "/listings/_update/probe", "{\"doc\":{\"price\":" + price + "},\"doc_as_upsert\":true}")
        .requireSuccess();
    JsonNode result =
        reader.post("/listings/_count", PROBE_SEARCH.formatted(price)).requireSuccess();
    if (result.path("count").asInt() != 1) {
      throw new CommandException("a search missed the acknowledged price " + price + ": " + result);
    }
    roundCount++;
  }

  private static void sendBulk(RestClient client, Stream<? extends Update> changes) {
    StringBuilder body = new StringBuilder();
    changes.forEach(change -> change.appendBulkLines(body));
    JsonNode result = client.post("/listings/_bulk", body.toString()).requireSuccess();
    if (result.path("errors").asBoolean()) {
      throw new CommandException("a write failed: " + result.findValue("error"));
    }
  }
}
