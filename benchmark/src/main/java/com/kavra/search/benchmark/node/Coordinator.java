package com.kavra.search.benchmark.node;

import static java.util.Objects.requireNonNull;

import com.kavra.search.benchmark.load.ArrivalProcess;
import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.Seeds;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.NettyTransport;
import java.time.Duration;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Generates the open-loop traffic of one other node, on that node's own connections. It sends at
 * most once a millisecond. Confined to the I/O thread of its transport, except for {@link
 * #startTraffic}.
 */
final class Coordinator {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(1);

  /** The updates of a client's bulk request, of which each shard gets its share in one batch. */
  private static final int BULK_SIZE = 100;

  private final SerialExecutor executor;
  private final Queue<Runnable> pendingSteps = new ConcurrentLinkedQueue<>();
  private final SplittableRandom random;
  private final Supplier<Search> searchSupplier;
  private final SubRequestSender searches;
  private final BatchSender batches;
  private final int batchSize;
  private @Nullable Schedule schedule;

  private record Schedule(long startNanos, ArrivalProcess searches, ArrivalProcess batches) {}

  Coordinator(
      TrafficContext context, NettyTransport transport, Function<SearchGenerator, Search> mix) {
    Corpus corpus = context.getCorpus();
    NodeInfo node = context.shard().getNode();
    transport.setAddress(node.id(), node.getTransportAddress());
    executor = transport.getTimerExecutor();
    random =
        new SplittableRandom(Seeds.deriveSeed(corpus.seed(), transport.getLocalNodeId().value()));
    SearchGenerator generator =
        new SearchGenerator(
            new ListingGenerator(corpus.seed(), corpus.listingCount()),
            random.nextLong(),
            context.seenTexts());
    searchSupplier = () -> mix.apply(generator);
    searches = new SubRequestSender(context, transport, pendingSteps::add, random.nextLong());
    batches = new BatchSender(context, transport, searches, random.nextLong());
    batchSize = Math.max(1, BULK_SIZE / corpus.shareCount());
  }

  /** Replaces the current traffic, which continues until the transport closes. */
  void startTraffic(double searchesPerSecond, double updatesPerSecond) {
    executor.execute(
        () -> {
          if (schedule == null) {
            executor.execute(this::runTick);
          }
          schedule =
              new Schedule(
                  System.nanoTime(),
                  new ArrivalProcess(searchesPerSecond, /* hasBursts= */ false, random.nextLong()),
                  new ArrivalProcess(
                      updatesPerSecond / batchSize, /* hasBursts= */ true, random.nextLong()));
        });
  }

  private void runTick() {
    executor.schedule(TICK_INTERVAL, this::runTick);
    Schedule current = requireNonNull(schedule);
    sendDueRequests(
        current.startNanos(),
        current.searches(),
        nanos -> searches.sendSearch(searchSupplier.get(), nanos));
    sendDueRequests(
        current.startNanos(), current.batches(), nanos -> batches.sendBatch(batchSize, nanos));
    for (Runnable step = pendingSteps.poll(); step != null; step = pendingSteps.poll()) {
      step.run();
    }
    searches.sendDueFrames();
  }

  private static void sendDueRequests(
      long startNanos, ArrivalProcess arrivals, LongConsumer sender) {
    long offsetNanos = System.nanoTime() - startNanos;
    for (; arrivals.getNextOffsetNanos() <= offsetNanos; arrivals.advanceArrival()) {
      sender.accept(startNanos + arrivals.getNextOffsetNanos());
    }
  }
}
