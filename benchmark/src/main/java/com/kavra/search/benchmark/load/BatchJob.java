package com.kavra.search.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.client.RestResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes to the index under test in large bulk requests, beside the measured traffic. Its listings
 * have their own ids, and lie in the object {@code batch}, so no checked search matches them.
 */
public final class BatchJob {
  /** The default of the Python client's bulk helper. */
  private static final int BULK_SIZE = 500;

  /** Counts the items of one job. None is retried. */
  public record Result(double storedPerSecond, long refusedCount, long failedCount) {}

  private final ClusterClient client;
  private final String indexPath;
  private final ListingGenerator listings;
  private final AtomicLong importedCount = new AtomicLong();
  private final AtomicLong updateCount = new AtomicLong();

  public BatchJob(ClusterClient client, String index, ListingGenerator listings) {
    this.client = client;
    this.indexPath = "/" + index;
    this.listings = listings;
  }

  public void createMapping() {
    client.fetchBody(
        "PUT",
        indexPath + "/_mapping",
        "{\"properties\":{\"batch\":%s}}".formatted(Listing.MAPPINGS_JSON));
  }

  /** Indexes whole listings. Each connection waits for its responses. */
  public Result importListings(int connectionCount, Duration duration) {
    return runJob(
        this::formatIndexItem, importedCount, connectionCount, Double.POSITIVE_INFINITY, duration);
  }

  /** Changes the prices of the imported listings. */
  public Result repriceListings(int connectionCount, double maxItemsPerSecond, Duration duration) {
    return runJob(
        this::formatUpdateItem, updateCount, connectionCount, maxItemsPerSecond, duration);
  }

  public void deleteListings() {
    for (long firstNumber = 0; firstNumber < countListings(); firstNumber += BULK_SIZE) {
      client.fetchBody(
          "POST",
          indexPath + "/_bulk",
          formatBulk(number -> formatAction("delete", number), firstNumber));
    }
  }

  private Result runJob(
      LongFunction<String> itemFormatter,
      AtomicLong itemCount,
      int connectionCount,
      double maxItemsPerSecond,
      Duration duration) {
    LongAdder storedCount = new LongAdder();
    LongAdder refusedCount = new LongAdder();
    long initialCount = itemCount.get();
    RateLimiter limiter = RateLimiter.create(maxItemsPerSecond / BULK_SIZE);
    long startNanos = System.nanoTime();
    Runnable sender =
        () -> {
          for (limiter.acquire();
              System.nanoTime() - startNanos < duration.toNanos();
              limiter.acquire()) {
            sendBulk(
                formatBulk(itemFormatter, itemCount.getAndAdd(BULK_SIZE)),
                storedCount,
                refusedCount);
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.generate(() -> CompletableFuture.runAsync(sender, executor))
          .limit(connectionCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Result(
        storedCount.doubleValue() / ((System.nanoTime() - startNanos) / 1e9),
        refusedCount.sum(),
        itemCount.get() - initialCount - storedCount.sum() - refusedCount.sum());
  }

  private void sendBulk(String body, LongAdder storedCount, LongAdder refusedCount) {
    RestResponse response = client.sendRequest("POST", indexPath + "/_bulk", body);
    if (response.status() == 429) {
      refusedCount.add(BULK_SIZE);
    } else if (response.isSuccess()) {
      for (WriteOutcome outcome :
          WriteOutcome.parseBulkResponse(response.body().getBytes(UTF_8), BULK_SIZE)) {
        storedCount.add(outcome.isSuccess() ? 1 : 0);
        refusedCount.add(outcome.status() == 429 ? 1 : 0);
      }
    }
  }

  private long countListings() {
    return Math.min(importedCount.get(), listings.getListingCount());
  }

  private String formatIndexItem(long itemNumber) {
    long number = itemNumber % listings.getListingCount();
    return formatAction("index", number)
        + "{\"batch\":"
        + listings.generateListing(number).toJson()
        + "}\n";
  }

  /** An upsert, because the import may have been refused. */
  private String formatUpdateItem(long itemNumber) {
    return formatAction("update", itemNumber % countListings())
        + "{\"doc\":{\"batch\":{\"price\":"
        + itemNumber
        + ".5}},\"doc_as_upsert\":true}\n";
  }

  private static String formatAction(String action, long number) {
    return "{\"" + action + "\":{\"_id\":\"B" + number + "\"}}\n";
  }

  private static String formatBulk(LongFunction<String> itemFormatter, long firstNumber) {
    return LongStream.range(firstNumber, firstNumber + BULK_SIZE)
        .mapToObj(itemFormatter)
        .collect(Collectors.joining());
  }
}
