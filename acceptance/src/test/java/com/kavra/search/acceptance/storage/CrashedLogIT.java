package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays the log of {@link GeneratedWrites} and {@link BoundaryWrites} that each release left when
 * it was killed.
 */
final class CrashedLogIT {
  /** A data directory is tied to its address. This port is above those that other tests choose. */
  static final int HTTP_PORT = 31_740;

  private static final Path ROOT = StoredFormatFixture.ROOT.resolveSibling("crashed-logs");

  private static final String VERSION_PROPERTY = "kavra.format.version";

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listFixtures")
  void replayGivesTheOutcomesOfTheEarlierRelease(String fixtureName) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1, Map.of(), HTTP_PORT)) {
      StoredFormatFixture fixture = new StoredFormatFixture(ROOT.resolve(fixtureName));
      fixture.assertSameAnswers(cluster);
      fixture.assertSameAnswersAfterFinalization(cluster, _ -> true);
    }
  }

  /** Adds the fixture of the release in {@code previous.release}. */
  @Test
  @Tag("long")
  @EnabledIfSystemProperty(named = VERSION_PROPERTY, matches = ".+")
  void writeFixture() throws Exception {
    String logType = System.getProperty("kavra.log.type", "builtin");
    StoredFormatFixture fixture = getFixture(Integer.getInteger(VERSION_PROPERTY), logType);
    assertThat(fixture.directory()).doesNotExist();
    try {
      PreviousRelease.runClusterCommand(
          "start",
          directory,
          "--nodes=1",
          "--base-port=" + HTTP_PORT,
          "--heap=256m",
          "--set=replication.log=" + logType);
      recordCrashedLog(LocalCluster.find(directory).orElseThrow().getNode(0), fixture);
    } finally {
      PreviousRelease.runClusterCommand("stop", directory);
    }
  }

  /** Sends the writes to {@code node}, kills it, and stores its data as {@code fixture}. */
  static void recordCrashedLog(LocalNode node, StoredFormatFixture fixture) throws IOException {
    List<Answer> answers =
        new ArrayList<>(GeneratedWrites.sendWrites(node.getClient(), 1).getAnswers());
    answers.addAll(BoundaryWrites.sendWrites(node.getClient()));
    node.kill();

    Files.createDirectories(fixture.directory());
    fixture.writeAnswers(answers);
    fixture.archiveData(node.getDataDirectory());
  }

  static List<String> listFixtures() throws IOException {
    return StoredFormatFixture.listNames(ROOT);
  }

  static StoredFormatFixture getFixture(int formatVersion, String logType) {
    return new StoredFormatFixture(
        ROOT.resolve(
            "version-" + formatVersion + (logType.equals("builtin") ? "" : "-" + logType)));
  }
}
