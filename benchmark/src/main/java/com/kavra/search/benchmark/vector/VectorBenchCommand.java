package com.kavra.search.benchmark.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.FormatMethod;
import com.kavra.search.engine.vector.CellAssigner;
import com.kavra.search.engine.vector.CellPair;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.CodebookTrainer;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.EntryEncoder;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.vector.SpaceType;
import com.kavra.search.model.vector.VectorSpace;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code kavra bench vectors}: the recall and the CPU time of vector searches in one shard engine.
 */
@Command(
    name = "vectors",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Measures the recall and CPU time of vector search in one shard engine, and in Lucene.")
public final class VectorBenchCommand implements Callable<Integer> {

  private static final double TARGET_RECALL = 0.95;
  private static final int MAX_EFFORT = 10_000;
  private static final double EFFORT_GROWTH = 1.41;
  private static final int TIMED_ROUND_COUNT = 3;
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(8);

  /** Later efforts are not tried once a format is this much slower than the best so far. */
  private static final double MAX_SLOWDOWN = 1.5;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--dir",
      description = "Keeps the indexes, which a later run with the same vectors reuses.")
  private Path directory = Path.of("vector-benchmark");

  @Option(
      names = "--vectors",
      description = "The synthetic vectors, or 0 for the embeddings themselves.")
  private int vectorCount = 1_000_000;

  @Option(
      names = "--embeddings",
      description = "A file of little-endian floats. Without it they are random.")
  private @Nullable Path embeddingsFile;

  @Option(
      names = "--query-embeddings",
      description = "Such a file of queries. Without it they are synthetic.")
  private @Nullable Path queriesFile;

  @Option(names = "--dimension", description = "The floats of each vector.")
  private int dimension = 384;

  @Option(names = "--queries", description = "The queries of each row.")
  private int queryCount = 300;

  @Option(
      names = "--recall-only",
      description = "Computes the answers from their definition, without an index.")
  private boolean isRecallOnly;

  @Option(
      names = "--lucene",
      split = ",",
      description = "The formats to compare with: ${COMPLETION-CANDIDATES}.")
  private List<LuceneGraph.Format> luceneFormats = List.of();

  @Option(names = "--filters", split = ",", description = "The filters to measure.")
  private List<VectorFilter> filters = List.of(VectorFilter.values());

  @Option(names = "--k", split = ",", description = "The numbers of neighbors, up to 100.")
  private List<Integer> neighborCounts = List.of(10, 100);

  private record Case(VectorFilter filter, int k) {}

  private record Result(double recall, double micros, String setting) {}

  /** The corpus and its true neighbors. */
  private record Judge(VectorCorpus corpus, ExactNeighbors truth) {
    /**
     * Returns the time of the fastest round. A search that misses the target recall runs only one.
     */
    Result measureSearch(Case measured, Function<float[], int[]> search, String setting) {
      List<float[]> queries =
          IntStream.range(0, truth.getQueryCount()).mapToObj(corpus::getQuery).toList();
      List<int[]> results = new ArrayList<>();
      Runnable runQueries = () -> queries.forEach(query -> results.add(search.apply(query)));
      long nanos = measureCpuNanos(runQueries);
      double recall = truth.computeRecall(measured.filter, measured.k, results);
      for (int round = 1; round < TIMED_ROUND_COUNT && recall >= TARGET_RECALL; round++) {
        results.clear();
        nanos = Math.min(nanos, measureCpuNanos(runQueries));
      }
      return new Result(recall, (double) nanos / 1e3 / queries.size(), setting);
    }

    void warmUp(List<Case> cases, Function<Case, Function<float[], int[]>> searches) {
      List<Function<float[], int[]>> all = cases.stream().map(searches).toList();
      long endNanos = getCpuNanos() + WARM_UP_TIME.toNanos();
      for (int i = 0; getCpuNanos() < endNanos; i++) {
        var _ = all.get(i % all.size()).apply(corpus.getQuery(i));
      }
    }
  }

  static long measureCpuNanos(Runnable action) {
    long startNanos = getCpuNanos();
    action.run();
    return getCpuNanos() - startNanos;
  }

  /** Trains on a random sample, as a cluster does. */
  static Codebook trainCodebook(VectorCorpus corpus) {
    RowFormat format = new RowFormat(new VectorSpace(corpus.getDimension(), SpaceType.COSINESIMIL));
    int count = corpus.getCount();
    int heldOutCount = Math.min(CodebookTrainer.HELD_OUT_COUNT, count / 8);
    long sampleCount = Math.min(count - heldOutCount, CodebookTrainer.computeSampleCount(count));
    List<byte[]> rows =
        new SplittableRandom(1)
            .ints(0, count)
            .distinct()
            .limit(sampleCount + heldOutCount)
            .mapToObj(i -> format.encodeRow(corpus.getVector(i), 0))
            .toList();
    return CodebookTrainer.trainCodebook(
        format,
        rows.subList(heldOutCount, rows.size()),
        rows.subList(0, heldOutCount),
        count,
        () -> {});
  }

  @Override
  public Integer call() throws IOException {
    VectorCorpus corpus = VectorCorpus.load(embeddingsFile, queriesFile, dimension, vectorCount);
    long startNanos = getCpuNanos();
    Codebook codebook = trainCodebook(corpus);
    printLine(
        "Trained %d cells in %.1f s of CPU: %s",
        codebook.getCellCount(),
        (double) (getCpuNanos() - startNanos) / 1e9,
        codebook.getCalibration());
    Judge judge = new Judge(corpus, new ExactNeighbors(corpus, queryCount));
    if (isRecallOnly) {
      printDefinedRecall(judge, codebook);
      return 0;
    }
    Path corpusDirectory =
        Files.createDirectories(
            directory.resolve(
                "%d-%08x".formatted(corpus.getCount(), Arrays.hashCode(corpus.getVector(0)))));
    Map<Case, Result> own = measureShard(judge, codebook, corpusDirectory);
    Map<Case, Result> lucene = new HashMap<>();
    for (LuceneGraph.Format format : luceneFormats) {
      measureLucene(judge, format, corpusDirectory, lucene);
    }
    printLine(
        "%-7s %4s %7s %8s %10s %7s %6s  %s",
        "filter", "k", "recall", "CPU us", "Lucene us", "recall", "ratio", "fastest format");
    for (Case measured : listCases()) {
      Result result = requireNonNull(own.get(measured));
      Result other = lucene.getOrDefault(measured, new Result(Double.NaN, Double.NaN, ""));
      printLine(
          "%-7s %4d %7.3f %8.0f %10.0f %7.3f %6.1f  %s",
          measured.filter.getLabel(),
          measured.k,
          result.recall,
          result.micros,
          other.micros,
          other.recall,
          other.micros / result.micros,
          other.setting);
    }
    return 0;
  }

  private void printDefinedRecall(Judge judge, Codebook codebook) {
    printLine("%-7s %10s %10s", "filter", "recall@10", "recall@100");
    for (VectorFilter filter : filters) {
      List<int[]> results =
          IntStream.range(0, queryCount)
              .parallel()
              .mapToObj(query -> judge.truth.rankNearest(judge.corpus, codebook, filter, query))
              .toList();
      printLine(
          "%-7s %10.3f %10.3f",
          filter.getLabel(),
          judge.truth.computeRecall(filter, 10, results),
          judge.truth.computeRecall(filter, 100, results));
    }
  }

  private Map<Case, Result> measureShard(Judge judge, Codebook codebook, Path corpusDirectory)
      throws IOException {
    Path checkpoint = corpusDirectory.resolve("checkpoint");
    try (VectorShard shard =
        new VectorShard(corpusDirectory.resolve("engine"), checkpoint, judge.corpus, codebook)) {
      if (!Files.exists(checkpoint)) {
        VectorShard.InsertCost cost = shard.loadCorpus(checkpoint);
        printLine(
            "An insert from JSON: %.1f us to parse and apply, %.1f us in flushes and merges",
            cost.applyMicros(), cost.indexingMicros());
      }
      printLine(
          "An insert from floats: %.1f us for its row, cells and entries",
          measureEncodingMicros(judge.corpus, codebook));
      printLine("Leaves: %s", shard.prepareSearches());
      judge.warmUp(listCases(), measured -> shard.createSearch(measured.filter, measured.k));
      return Maps.toMap(
          listCases(),
          measured ->
              judge.measureSearch(measured, shard.createSearch(measured.filter, measured.k), ""));
    }
  }

  /**
   * Returns the part of an insert that corresponds to Lucene's, which gets floats and stores no
   * source.
   */
  private static double measureEncodingMicros(VectorCorpus corpus, Codebook codebook) {
    List<float[]> vectors = IntStream.range(0, 20_000).mapToObj(corpus::getVector).toList();
    CellAssigner assigner = new CellAssigner(codebook);
    DecodedRow row = new DecodedRow(codebook.getFormat());
    int[] entry = new int[EntryEncoder.countWords(codebook.getFormat())];
    Consumer<float[]> insert =
        vector -> {
          long pair =
              assigner.assignCells(row.setRow(codebook.getFormat().encodeRow(vector, 0), 0));
          codebook.encodeEntry(row, CellPair.getFirstCell(pair), 0, entry);
          codebook.encodeEntry(row, CellPair.getSecondCell(pair), 0, entry);
        };
    return LongStream.generate(() -> measureCpuNanos(() -> vectors.forEach(insert)))
            .limit(TIMED_ROUND_COUNT)
            .min()
            .orElseThrow()
        / 1e3
        / vectors.size();
  }

  /** Lowers each of {@code best} that {@code format} beats at the target recall. */
  private void measureLucene(
      Judge judge, LuceneGraph.Format format, Path corpusDirectory, Map<Case, Result> best)
      throws IOException {
    Path floatPath = corpusDirectory.resolve("lucene");
    if (!Files.exists(floatPath)) {
      Path unfinished = corpusDirectory.resolve("lucene-unfinished");
      long nanos = measureCpuNanos(() -> LuceneGraph.buildGraph(unfinished, judge.corpus));
      Files.move(unfinished, floatPath);
      printLine(
          "An insert into Lucene's graph: %.1f us", (double) nanos / 1e3 / judge.corpus.getCount());
    }
    Path path =
        format == LuceneGraph.Format.FLOAT
            ? floatPath
            : corpusDirectory.resolve("lucene-quantized");
    if (format != LuceneGraph.Format.FLOAT) {
      LuceneGraph.convertGraph(floatPath, path, format);
    }
    try (LuceneGraph graph = new LuceneGraph(path, format)) {
      judge.warmUp(
          listCases(),
          measured ->
              graph.createSearch(measured.filter, measured.k, measured.k, measured.k == 10));
      for (Case measured : listCases()) {
        for (boolean usesAcorn :
            measured.filter == VectorFilter.NONE ? List.of(false) : List.of(true, false)) {
          sweepEffort(
              judge,
              measured,
              effort -> graph.createSearch(measured.filter, measured.k, effort, usesAcorn),
              format + (usesAcorn ? " ACORN" : ""),
              best);
        }
      }
    } finally {
      if (format != LuceneGraph.Format.FLOAT) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static void sweepEffort(
      Judge judge,
      Case measured,
      IntFunction<Function<float[], int[]>> searches,
      String name,
      Map<Case, Result> best) {
    for (int effort = measured.k; effort <= MAX_EFFORT; effort = (int) (effort * EFFORT_GROWTH)) {
      Result result =
          judge.measureSearch(
              measured, searches.apply(effort), name + ", " + effort + " candidates");
      Result fastest = best.get(measured);
      if (result.recall >= TARGET_RECALL) {
        best.put(measured, fastest == null || result.micros < fastest.micros ? result : fastest);
        return;
      } else if (fastest != null && result.micros > MAX_SLOWDOWN * fastest.micros) {
        return;
      }
    }
  }

  private List<Case> listCases() {
    return filters.stream()
        .flatMap(filter -> neighborCounts.stream().map(k -> new Case(filter, k)))
        .toList();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    spec.commandLine().getOut().println(String.format(Locale.ROOT, format, arguments));
    spec.commandLine().getOut().flush();
  }
}
