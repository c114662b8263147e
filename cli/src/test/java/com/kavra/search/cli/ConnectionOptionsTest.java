package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The output of a command often goes to a job's log, so no error quotes a key. */
final class ConnectionOptionsTest {
  @AutoClose private final FakeBulkServer server = new FakeBulkServer();

  @ParameterizedTest
  @ValueSource(strings = {"old\nsecret\n", "secret\r\n# comment", "\uFEFFsecret", "secret\0", ""})
  void invalidKeyFileIsNamedButNotQuoted(String content, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("admin.key"), content);

    assertThat(runFailingCommand("--url", server.getUrl(), "--api-key-file", file.toString()))
        .contains("admin.key")
        .doesNotContain("secret");
  }

  @Test
  void urlWithAPasswordIsRefusedWithoutQuotingIt() {
    assertThat(runFailingCommand("--url", server.getUrl().replace("//", "//admin:secret@")))
        .contains("--api-key-file")
        .doesNotContain("secret");
  }

  private static String runFailingCommand(String... options) {
    StringWriter output = new StringWriter();
    int exitCode =
        KavraCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(ObjectArrays.concat("recover", options));
    assertThat(exitCode).isNotZero();
    return output.toString();
  }
}
