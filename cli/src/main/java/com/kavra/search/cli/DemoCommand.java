package com.kavra.search.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.kavra.search.cli.local.FreePorts;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code kavra demo}. */
@Command(name = "demo", description = "Runs 3 temporary nodes with sample listings and updates.")
final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final String INSTRUCTIONS =
      """

      Search while the listings change:

        curl '%1$s/listings/_search?pretty' -H 'Content-Type: application/json' -d '{
          "query": {"bool": {"must": {"match": {"title": "wireless phone"}},
                             "filter": {"range": {"price": {"lte": 100}}}}},
          "size": 3, "_source": ["title", "price", "stock"]}'

      Console: %1$s/_kavra/console
      Ctrl-C stops the nodes and deletes their data.

      """;

  @Option(names = "--listings", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int listingCount = 20_000;

  @Option(names = "--seconds", paramLabel = "N", description = "Default: until Ctrl-C.")
  private int durationSeconds = Integer.MAX_VALUE;

  @Option(names = "--base-port", description = "The first port to try. Default: ${DEFAULT-VALUE}.")
  private int firstBasePort = 9200;

  @Override
  public Integer call() throws IOException {
    checkArgument(listingCount >= 100, "--listings must be at least 100, got %s", listingCount);
    int basePort =
        FreePorts.findBasePort(
            IntStream.iterate(firstBasePort, port -> port + 10).limit(50), NODE_COUNT);
    var settings = new LocalClusterSettings(basePort, null, List.of(), Map.of());
    Path directory = Files.createTempDirectory("kavra-demo-");
    LocalCluster cluster = LocalCluster.configure(directory, settings);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));

    System.out.println("Starting " + NODE_COUNT + " nodes in " + directory);
    cluster.start(NODE_COUNT);
    var traffic =
        new DemoTraffic(
            cluster.getNodes().stream().map(LocalNode::getClient).toList(), listingCount);
    System.out.println("Loading " + listingCount + " generated listings");
    traffic.loadListings(Map.of());
    System.out.print(INSTRUCTIONS.formatted(cluster.getNode(0).getUrl()));
    traffic.run(durationSeconds);
    return ExitCode.OK;
  }

  private static void deleteCluster(LocalCluster cluster, Path directory) {
    cluster.getNodes().forEach(LocalNode::kill);
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
