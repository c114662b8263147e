package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterCommandTest {
  @Test
  void refusesASecurityDirectoryBeforeItCreatesANode(@TempDir Path directory) {
    StringWriter messages = new StringWriter();

    int exitStatus =
        KavraCommand.createCommandLine()
            .setErr(new PrintWriter(messages))
            .execute(
                "cluster",
                "start",
                "--dir",
                directory.toString(),
                "--set",
                "security.directory=secrets");

    assertThat(exitStatus).isEqualTo(1);
    assertThat(messages.toString()).contains("security.directory", "kavra node");
    assertThat(directory).isEmptyDirectory();
  }
}
