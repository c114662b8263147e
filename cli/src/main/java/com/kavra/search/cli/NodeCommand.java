package com.kavra.search.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.scheduler.OutOfMemoryHandler;
import com.kavra.search.server.node.KavraNode;
import com.kavra.search.server.node.NodeConfig;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code kavra node}. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--config", paramLabel = "FILE", description = "A properties file.")
  private @Nullable Path configFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a key of the file.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(
      names = "--bootstrap",
      description = "Founds a new cluster if the data directory is empty. Use it once.")
  private boolean bootstrap;

  @Override
  public Integer call() throws Exception {
    OutOfMemoryHandler.install();
    shortenAddressCaching();
    KavraNode node =
        KavraNode.start(
            NodeConfig.parse(readProperties(), bootstrap),
            starting ->
                Runtime.getRuntime().addShutdownHook(new Thread(starting::close, "shutdown")));
    node.awaitTermination();
    return ExitCode.OK;
  }

  /**
   * A peer may return with a new address. The JDK reads these lifetimes, in seconds, at its first
   * lookup. The last one lets a known address serve while the name server fails.
   */
  private static void shortenAddressCaching() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Security.setProperty("networkaddress.cache.stale.ttl", "30");
  }

  private Map<String, String> readProperties() throws IOException {
    Properties properties = new Properties();
    if (configFile != null) {
      if (!Files.exists(configFile)) {
        throw new CommandException("--config " + configFile + " does not exist");
      }
      try (Reader reader =
          new InputStreamReader(BOMInputStream.builder().setPath(configFile).get(), UTF_8)) {
        properties.load(reader);
      }
    }
    properties.putAll(overrides);
    return Maps.fromProperties(properties);
  }
}
