package com.kavra.search.benchmark.features;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.FeatureRequests;
import com.kavra.search.benchmark.workload.FeatureRequests.Feature;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code kavra bench compare}: the CPU time and latency of each feature on two running nodes. */
@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times each feature over HTTP on two nodes of this machine, with new values and updates.")
public final class CompareCommand implements Callable<Integer> {
  /** OpenSearch's default refresh interval. */
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

  private static final int UPDATES_PER_INTERVAL = 500;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "URL=PID",
      description = "A cluster of one node, of Kavra Search or OpenSearch. Give two.")
  private Map<URI, Long> pidsByUrl = new LinkedHashMap<>();

  @Option(names = "--listings", description = "The number of listings in the index 'features'.")
  private int listingCount = 2_000_000;

  @Option(names = "--description-percent", description = "The length of descriptions.")
  private int descriptionPercent = 10;

  @Option(names = "--reuse", description = "Use the indices that an earlier run has loaded.")
  private boolean reusesIndices;

  @Option(names = "--seed", description = "The seed of the requests and updates.")
  private long seed = Instant.now().getEpochSecond();

  @Option(names = "--features", description = "A regular expression that selects rows by name.")
  private Pattern featurePattern = Pattern.compile(".*");

  @Option(names = "--warm-up-rounds", description = "The rounds before the measured ones.")
  private int warmUpRoundCount = 5;

  @Option(names = "--rounds", description = "In a round, each node has one turn for each feature.")
  private int roundCount = 10;

  @Option(names = "--turn-millis", description = "The duration of a turn.")
  private int turnMillis = 100;

  @Override
  public Integer call() throws IOException {
    if (pidsByUrl.size() != 2 || roundCount < 1 || turnMillis < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "expected two --node options, and positive --rounds and --turn-millis");
    }
    List<ComparedNode> nodes =
        pidsByUrl.entrySet().stream()
            .map(entry -> new ComparedNode(entry.getKey(), getProcess(entry.getValue())))
            .toList();
    ListingGenerator listings =
        new ListingGenerator(new Corpus(/* seed= */ 1, listingCount, descriptionPercent, 1), 0);
    if (!reusesIndices) {
      nodes.parallelStream().forEach(node -> node.loadIndex(listings));
    }
    List<Feature> features = FeatureRequests.readFeatures(featurePattern);
    FeatureRequests requests =
        new FeatureRequests(listings, new SearchGenerator(listings, seed), seed);
    // Without creations and deletions, a later run needs no state of this one.
    Iterator<Update> updates =
        Stream.generate(new UpdateGenerator(listings, UpdateMix.MARKETPLACE, seed)::generateUpdate)
            .filter(update -> update instanceof Update.Partial && update.number() < listingCount)
            .iterator();

    List<FeatureRow> _ = measureRounds(warmUpRoundCount, features, nodes, requests, updates);
    PrintWriter output = spec.commandLine().getOut();
    List<FeatureRow> rows = measureRounds(roundCount, features, nodes, requests, updates);
    output.println(FeatureRow.formatHeader(nodes));
    rows.forEach(row -> output.println(row.formatRow()));
    output.flush();
    return 0;
  }

  private List<FeatureRow> measureRounds(
      int count,
      List<Feature> features,
      List<ComparedNode> nodes,
      FeatureRequests requests,
      Iterator<Update> updates) {
    List<FeatureRow> rows =
        features.stream().map(feature -> new FeatureRow(feature, nodes)).toList();
    Iterator<List<Update>> batches = Iterators.partition(updates, UPDATES_PER_INTERVAL);
    Stopwatch sinceUpdates = Stopwatch.createStarted();
    for (int round = 0; round < count; round++) {
      for (FeatureRow row : rows) {
        if (sinceUpdates.elapsed().compareTo(UPDATE_INTERVAL) >= 0) {
          List<Update> batch = batches.next();
          nodes.forEach(node -> node.applyUpdates(batch));
          sinceUpdates.reset().start();
        }
        row.measureTurn(requests, Duration.ofMillis(turnMillis));
      }
    }
    return rows;
  }

  private ProcessHandle getProcess(long pid) {
    return ProcessHandle.of(pid)
        .orElseThrow(
            () -> new ParameterException(spec.commandLine(), "no process has the pid " + pid));
  }
}
