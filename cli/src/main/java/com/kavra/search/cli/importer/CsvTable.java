package com.kavra.search.cli.importer;

import com.google.common.base.CharMatcher;
import com.kavra.search.cli.error.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The table in a CSV input: its delimiter, and its header, which titles and blank rows may precede.
 */
record CsvTable(Input input, char delimiter, Line header) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int SAMPLE_LINE_COUNT = 50;

  /** A record that is not blank, with its cells trimmed and trailing empty cells removed. */
  record Line(long number, List<String> cells) {
    int countValues() {
      return (int) cells.stream().filter(cell -> !cell.isEmpty()).count();
    }
  }

  /**
   * Finds the header: the first record that is more than half as wide as the widest in a sample.
   * The delimiter is the one under which the header and the sample fill the most cells.
   */
  static CsvTable locate(Input input) throws IOException {
    CsvTable bestTable = null;
    long bestCellCount = 0;
    for (char delimiter : DELIMITERS) {
      List<Line> sample = readSample(input, delimiter);
      int maxWidth = sample.stream().mapToInt(Line::countValues).max().orElse(0);
      List<Line> lines =
          sample.stream().dropWhile(line -> 2 * line.countValues() <= maxWidth).toList();
      if (lines.isEmpty() || !isHeader(lines.getFirst(), sample)) {
        continue;
      }
      int width = lines.getFirst().cells().size();
      long cellCount = lines.stream().mapToLong(line -> Math.min(width, line.cells().size())).sum();
      if (cellCount > bestCellCount) {
        bestTable = new CsvTable(input, delimiter, lines.getFirst());
        bestCellCount = cellCount;
      }
    }
    if (bestTable == null) {
      throw new CommandException(input.name() + ": found no header row that names the columns");
    }
    return bestTable;
  }

  /** Passes each data line to {@code action}. A repeated header is not one. */
  void forEachLine(LongConsumer progress, Consumer<Line> action) throws IOException {
    try {
      readLines(
          input,
          delimiter,
          progress,
          line -> {
            if (line.number() > header.number() && !line.cells().equals(header.cells())) {
              action.accept(line);
            }
            return true;
          });
    } catch (CSVException e) {
      throw new CommandException(input.name() + ": invalid CSV: " + e.getMessage(), e);
    }
  }

  /** Rejects a data row that looks wide only because another delimiter separates the header. */
  private static boolean isHeader(Line candidate, List<Line> sample) {
    boolean hasNumber =
        candidate.cells().stream()
            .anyMatch(cell -> DecimalSeparator.POINT.parseNumber(cell) != null);
    return !hasNumber || candidate.equals(sample.getFirst());
  }

  private static List<Line> readSample(Input input, char delimiter) throws IOException {
    List<Line> sample = new ArrayList<>();
    try {
      readLines(
          input, delimiter, _ -> {}, line -> sample.add(line) && sample.size() < SAMPLE_LINE_COUNT);
    } catch (CSVException _) {
      // Quoted cells are malformed under the wrong delimiter. The shorter sample then loses.
    }
    return sample;
  }

  /** Reads lines until {@code visitor} returns false. */
  private static void readLines(
      Input input, char delimiter, LongConsumer progress, Predicate<Line> visitor)
      throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get();
    try (CSVParser parser = format.parse(input.openReader(progress))) {
      long lineNumber = 1;
      for (CSVRecord csvRecord : parser) {
        List<String> cells =
            new ArrayList<>(csvRecord.stream().map(CharMatcher.whitespace()::trimFrom).toList());
        while (!cells.isEmpty() && cells.getLast().isEmpty()) {
          cells.removeLast();
        }
        if (!cells.isEmpty() && !visitor.test(new Line(lineNumber, cells))) {
          return;
        }
        lineNumber = parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
