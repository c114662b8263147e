package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher carries on without an AOT cache if its training run fails, so only this notices. */
final class TrainingIT {
  @Test
  void trainingRunSucceeds(@TempDir Path directory) {
    String basePort = Integer.toString(TestCluster.findBasePort(6));

    int exitCode =
        KavraCommand.createCommandLine()
            .execute("train", "--dir", directory.toString(), "--base-port", basePort);

    assertThat(exitCode).isZero();
  }
}
