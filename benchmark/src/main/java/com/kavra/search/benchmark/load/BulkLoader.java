package com.kavra.search.benchmark.load;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Update;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends idempotent writes as fast as the cluster takes them, and retries until all are stored. */
public final class BulkLoader {
  private static final int BATCH_SIZE = 1_000;
  private static final int MIN_CONCURRENCY = 16;
  private static final int MAX_CONCURRENCY = 64;
  private static final int MAX_ATTEMPTS = 600;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ClusterClient client;
  private final String path;

  public BulkLoader(ClusterClient client, String index) {
    this.client = client;
    this.path = "/" + index + "/_bulk";
  }

  /** Stores the first listing of each row from {@code firstRow} to {@code endRow}, exclusive. */
  public void loadRows(ListingGenerator listings, int firstRow, int endRow) {
    loadRows(listings, firstRow, endRow, _ -> "");
  }

  /**
   * Like {@link #loadRows(ListingGenerator, int, int)}, with {@link Update.Create#extraMembers}.
   */
  public void loadRows(
      ListingGenerator listings, int firstRow, int endRow, Function<Listing, String> extraMembers) {
    // A description is two thirds of a listing, and a request has about 1 MB at any length.
    int batchSize = BATCH_SIZE * 150 / (50 + listings.getCorpus().descriptionPercent());
    sendBatches(
        Math.ceilDiv(endRow - firstRow, batchSize),
        batch ->
            IntStream.range(firstRow + batch * batchSize, endRow)
                .limit(batchSize)
                .mapToObj(row -> listings.generateListing(listings.getNumber(row, 0)))
                .<Update>map(listing -> new Update.Create(listing, extraMembers.apply(listing)))
                .toList());
  }

  void applyRepairs(List<Update> repairs) {
    List<List<Update>> batches = Lists.partition(repairs, BATCH_SIZE);
    sendBatches(batches.size(), batches::get);
  }

  private void sendBatches(int batchCount, IntFunction<List<Update>> batches) {
    // A request waits for its slowest shard, so more shards need more requests in flight.
    int concurrency = Math.clamp(client.getUrls().size() / 2, MIN_CONCURRENCY, MAX_CONCURRENCY);
    AtomicInteger nextBatch = new AtomicInteger();
    Runnable sender =
        () -> {
          try {
            for (int batch = nextBatch.getAndIncrement();
                batch < batchCount;
                batch = nextBatch.getAndIncrement()) {
              sendBatch(batches.apply(batch));
            }
          } finally {
            nextBatch.set(batchCount); // A failure stops the other senders too.
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(concurrency)) {
      Stream.generate(() -> CompletableFuture.runAsync(sender, executor))
          .limit(concurrency)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Applies {@code batch} in one request, and retries the items that were refused. */
  public void sendBatch(List<Update> batch) {
    List<Update> remaining = sendOnce(batch);
    for (int attempt = 1; !remaining.isEmpty(); attempt++) {
      if (attempt == MAX_ATTEMPTS) {
        throw new IllegalStateException(
            "%s was not stored in %d attempts".formatted(remaining.getFirst().getId(), attempt));
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      remaining = sendOnce(remaining);
    }
  }

  /** Returns the updates that must be sent again. */
  private List<Update> sendOnce(List<Update> updates) {
    StringBuilder body = new StringBuilder(BATCH_SIZE * 1_100);
    updates.forEach(update -> update.appendBulkLines(body));
    byte[] response = client.fetchBody("POST", path, body.toString());
    List<WriteOutcome> outcomes = WriteOutcome.parseBulkResponse(response, updates.size());
    List<Update> retries = new ArrayList<>();
    for (int item = 0; item < updates.size(); item++) {
      Update update = updates.get(item);
      int status = outcomes.get(item).status();
      if (status == 429 || status >= 500) {
        retries.add(update);
      } else if (status >= 300 && !(status == 404 && update instanceof Update.Delete)) {
        String text = Ascii.truncate(new String(response, StandardCharsets.UTF_8), 1_000, "...");
        throw new IllegalStateException(
            "bulk item %s returned %d: %s".formatted(update.getId(), status, text));
      }
    }
    return retries;
  }
}
