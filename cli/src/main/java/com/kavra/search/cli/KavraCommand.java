package com.kavra.search.cli;

import com.kavra.search.benchmark.BenchCommand;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.ErrorResponseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "kavra",
    description = "A distributed real-time search engine.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = KavraCommand.class,
    subcommands = {
      DemoCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      ImportCommand.class,
      ReindexCommand.class,
      RecoverCommand.class,
      BenchCommand.class,
      SecurityCommand.class,
      TrainingCommand.class
    })
public final class KavraCommand implements IVersionProvider {
  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser and executor of all subcommands. */
  public static CommandLine createCommandLine() {
    return new CommandLine(KavraCommand.class)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(KavraCommand::reportFailure);
  }

  @Override
  public String[] getVersion() {
    return new String[] {"Kavra Search " + getClass().getPackage().getImplementationVersion()};
  }

  /** Prints an expected failure as one line. Any other is a bug, and keeps its stack trace. */
  private static int reportFailure(Exception failure, CommandLine commandLine, ParseResult unused)
      throws Exception {
    String message =
        switch (failure) {
          case FileSystemException _ -> failure.toString();
          case CommandException _,
              ErrorResponseException _,
              IllegalArgumentException _,
              IOException _,
              UncheckedIOException _ ->
              failure.getMessage();
          default -> throw failure;
        };
    commandLine.getErr().println("kavra: " + message);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
