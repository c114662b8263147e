package com.kavra.search.cli;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.DecimalSeparator;
import com.kavra.search.cli.importer.ImportOptions;
import com.kavra.search.cli.importer.Importer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code kavra import}. */
@Command(name = "import", description = "Imports JSON, JSON Lines or CSV files, gzipped or zipped.")
final class ImportCommand implements Callable<Integer> {

  private static final String ERASE_LINE = "\r\033[K";

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--index", required = true, description = "Created if it does not exist.")
  private String index = "";

  @Option(names = "--id-field", paramLabel = "FIELD", description = "Default: generated ids.")
  private @Nullable String idField;

  @Option(
      names = "--version-field",
      paramLabel = "FIELD",
      description = "The external version. A row replaces only a lower one.")
  private @Nullable String versionField;

  @Option(names = "--format", description = "json or csv. Default: by extension.")
  private ImportOptions.@Nullable Format format;

  @Option(
      names = "--encoding",
      description = "For files without a byte order mark. Default: UTF-8.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--delimiter",
      converter = DelimiterConverter.class,
      description = "One character, or tab. Default: by extension and CSV header.")
  private @Nullable Character delimiter;

  @Option(
      names = "--quotes",
      negatable = true,
      description = "Whether double quotes enclose CSV cells.")
  private @Nullable Boolean hasQuoting;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The CSV header's line. Default: the first with two values.")
  private @Nullable Integer headerLine;

  @Option(names = "--decimal-separator", description = "point or comma. Default: by CSV column.")
  private @Nullable DecimalSeparator decimalSeparator;

  @Option(names = "--short-rows", description = "CSV rows may omit their trailing empty cells.")
  private boolean allowsShortRows;

  @Option(
      names = "--scientific-notation",
      description = "CSV cells such as 4.00638E+12 are exact, and not rounded codes.")
  private boolean allowsScientificNotation;

  @Parameters(paramLabel = "FILE", arity = "1..*")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (versionField != null && idField == null) {
      throw new CommandException("--version-field needs --id-field");
    }
    long totalBytes = 0;
    for (Path file : files) {
      if (!Files.isRegularFile(file)) {
        throw new CommandException(file + " is not a file");
      }
      totalBytes += Files.size(file);
    }
    var csv =
        new ImportOptions.Csv(
            delimiter,
            hasQuoting,
            headerLine,
            decimalSeparator,
            allowsShortRows,
            allowsScientificNotation);
    var options = new ImportOptions(index, idField, versionField, format, encoding, csv);
    var importer = new Importer(connection.createClient(), options, this::printNote);
    try (ProgressBar progressBar =
        ProgressBars.createBuilder("Importing")
            .setInitialMax(totalBytes)
            .setUnit(" KB", 1000)
            .build()) {
      importer.importFiles(
          files,
          byteCount ->
              progressBar.stepTo(
                  Math.min(progressBar.getMax(), progressBar.getCurrent() + byteCount)));
      progressBar.stepTo(totalBytes);
    } finally {
      printSummary(importer);
    }
    return importer.getRejectedCount() + importer.getUnknownCount() == 0
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private void printSummary(Importer importer) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Stored %d rows in %s, rejected %d%n",
        importer.getStoredCount(), index, importer.getRejectedCount());
    if (importer.getUnknownCount() > 0) {
      output.printf("%d rows may or may not be stored%n", importer.getUnknownCount());
    }
    if (importer.getOutdatedCount() > 0) {
      output.printf(
          "Skipped %d rows whose id has the same or a higher version%n",
          importer.getOutdatedCount());
    }
    if (importer.getStoredOrOutdatedCount() > 0) {
      output.printf(
          "%d more rows were stored or skipped by a request with an unknown outcome; their ids now have the same or a higher version%n",
          importer.getStoredOrOutdatedCount());
    }
    if (importer.getReplacedCount() > 0) {
      output.printf(
          "%d of the stored rows replaced a document with the same id%n",
          importer.getReplacedCount());
    }
  }

  static final class DelimiterConverter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.equals("tab") || text.equals("\\t")) {
        return '\t';
      }
      if (text.length() != 1 || "\"\r\n".contains(text)) {
        throw new TypeConversionException(
            "expected tab or one character other than a double quote, got '%s'".formatted(text));
      }
      return text.charAt(0);
    }
  }

  private void printNote(String note) {
    spec.commandLine().getErr().println(ProgressBars.IS_TERMINAL ? ERASE_LINE + note : note);
  }
}
