package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.report.SvgChart;
import com.kavra.search.benchmark.report.SvgChart.Panel;
import com.kavra.search.benchmark.report.SvgChart.Point;
import com.kavra.search.benchmark.report.SvgChart.Series;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench backlog}: the CPU time of a search against the size of the write buffer. */
@Command(
    name = "backlog",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times searches in one shard engine while new listings pile up in its write buffer."
            + " It needs about 2.5 KB of heap for each of them.")
public final class BacklogBenchCommand implements Callable<Integer> {
  private static final int LISTINGS_PER_SNAPSHOT = 2_000;
  private static final int WARM_UP_SEARCH_COUNT = 30_000;

  /** What happens to new listings. A scan is so slow that it gets fewer searches. */
  enum Design {
    BUFFER("buffer with postings", 60),
    SCAN("plain scan", 1),
    INDEXED("indexing not paused", 60);

    private final String label;
    private final int searchesPerSnapshot;

    Design(String label, int searchesPerSnapshot) {
      this.label = label;
      this.searchesPerSnapshot = searchesPerSnapshot;
    }
  }

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private CorpusOptions corpus = new CorpusOptions();

  @Option(names = "--backlog", description = "The number of listings to add.")
  private int backlogCount = 3_000_000;

  @Option(names = "--steps", description = "The number of points to report.")
  private int stepCount = 6;

  @Option(names = "--design", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Design> designs = List.of(Design.values());

  @Option(names = "--plot", description = "The SVG file to write.")
  private Path plotFile = Path.of("backlog.svg");

  @Override
  public Integer call() throws IOException {
    List<Series> means = new ArrayList<>();
    List<Series> tails = new ArrayList<>();
    for (Design design : designs) {
      Series mean = new Series(design.label, new ArrayList<>());
      Series tail = new Series(design.label, new ArrayList<>());
      List<Histogram> steps = measureDesign(design);
      for (int step = 0; step < steps.size(); step++) {
        double addedMillions = backlogCount / 1e6 * step / stepCount;
        mean.points().add(new Point(addedMillions, steps.get(step).getMean() / 1e6));
        tail.points().add(new Point(addedMillions, getP99Millis(steps.get(step))));
      }
      means.add(mean);
      tails.add(tail);
    }
    List<Panel> panels =
        List.of(
            new Panel("p99 CPU time of a search, ms", /* isLogarithmic= */ true, tails),
            new Panel("Mean CPU time of a search, ms", /* isLogarithmic= */ true, means));
    Files.writeString(plotFile, SvgChart.renderChart("Listings added, millions", panels));
    return 0;
  }

  /** Returns the search times with an empty buffer, then those during each step. */
  private List<Histogram> measureDesign(Design design) throws IOException {
    ListingGenerator listings = corpus.createListings();
    SearchGenerator searches = corpus.createSearches();
    EngineSettings settings = EmbeddedShard.SETTINGS.withBufferLimitBytes(Long.MAX_VALUE);
    List<Histogram> steps = new ArrayList<>();
    try (EmbeddedShard shard =
        EmbeddedShard.openLoaded(
            corpus.directory,
            listings,
            design == Design.SCAN ? settings.withPlainScan() : settings)) {
      EngineSnapshot initial = shard.createSnapshot();
      EmbeddedSearcher searcher = new EmbeddedSearcher(initial, corpus.shardCount);
      initial.release();
      timeSearches(WARM_UP_SEARCH_COUNT, shard, searcher, searches, new Histogram(3));
      shard.setIndexingPaused(design != Design.INDEXED);
      int addedCount = 0;
      for (int step = 0; step <= stepCount; step++) {
        Histogram nanos = new Histogram(3);
        if (step == 0) {
          timeSearches(WARM_UP_SEARCH_COUNT, shard, searcher, searches, nanos);
        }
        for (;
            addedCount < (long) backlogCount * step / stepCount;
            addedCount += LISTINGS_PER_SNAPSHOT) {
          shard.loadListings(listings, corpus.listingCount + addedCount, LISTINGS_PER_SNAPSHOT);
          timeSearches(design.searchesPerSnapshot, shard, searcher, searches, nanos);
        }
        printStep(design, addedCount, shard, nanos);
        steps.add(nanos);
      }
    }
    return steps;
  }

  private static void timeSearches(
      int count,
      EmbeddedShard shard,
      EmbeddedSearcher searcher,
      SearchGenerator searches,
      Histogram nanos) {
    EngineSnapshot snapshot = shard.createSnapshot();
    SearchTimings timings = new SearchTimings();
    for (int i = 0; i < count; i++) {
      EmbeddedSearcher.Request request =
          new EmbeddedSearcher.Request(searches.generateSimpleSearch(), i, /* hasNewText= */ false);
      nanos.recordValue(searcher.timeSearch(request, snapshot, timings));
    }
    snapshot.release();
  }

  private void printStep(Design design, long addedCount, EmbeddedShard shard, Histogram nanos) {
    EngineSnapshot snapshot = shard.createSnapshot();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "%s, %,d added: mean %.3f ms, p99 %.2f ms; %d leaves, buffer %d MiB%n",
        design.label,
        addedCount,
        nanos.getMean() / 1e6,
        getP99Millis(nanos),
        snapshot.getLeaves().size(),
        shard.getEngine().getStatistics().bufferBytes() >> 20);
    output.flush();
    snapshot.release();
  }

  private static double getP99Millis(Histogram nanos) {
    return (double) nanos.getValueAtPercentile(99) / 1e6;
  }
}
