package com.kavra.search.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code kavra import} against a {@link FakeBulkServer}. */
abstract class ImportTestCase {
  @TempDir Path directory;
  @AutoClose final FakeBulkServer server = new FakeBulkServer();
  final StringWriter messages = new StringWriter();

  Path writeFile(String fileName, String content) throws IOException {
    return Files.writeString(directory.resolve(fileName), content);
  }

  int runImport(Path file, String... extraArguments) {
    return runCommand(
        Stream.concat(Stream.of("--id-field", "id", file.toString()), Stream.of(extraArguments))
            .toList());
  }

  int runCommand(List<String> extraArguments) {
    List<String> arguments =
        new ArrayList<>(List.of("import", "--url", server.getUrl(), "--index", "listings"));
    arguments.addAll(extraArguments);
    return KavraCommand.createCommandLine()
        .setOut(new PrintWriter(messages))
        .setErr(new PrintWriter(messages))
        .execute(arguments.toArray(String[]::new));
  }
}
