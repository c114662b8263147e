package com.kavra.search.acceptance.operations;

import static com.kavra.search.testing.Programs.findOnPath;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Evaluates config/alerts.yml over the series in alert-tests.yml. */
final class AlertRulesIT {
  @Test
  void eachCaseFiresExactlyItsAlerts(@TempDir Path directory)
      throws IOException, InterruptedException {
    assumeTrue(findOnPath("promtool").isPresent(), "promtool is not on PATH");
    Files.copy(
        Path.of(System.getProperty("kavra.home"), "config", "alerts.yml"),
        directory.resolve("alerts.yml"));
    Path testFile =
        Files.write(
            directory.resolve("alert-tests.yml"),
            Resources.toByteArray(Resources.getResource("operations/alert-tests.yml")));

    Process process =
        new ProcessBuilder("promtool", "test", "rules", testFile.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
