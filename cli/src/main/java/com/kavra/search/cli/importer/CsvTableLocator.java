package com.kavra.search.cli.importer;

import com.google.common.base.Splitter;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.CsvDialect.Line;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVException;

/** Finds the dialect and the header of a CSV input, and throws where there are two readings. */
final class CsvTableLocator {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int SAMPLE_LINE_COUNT = 50;

  private final Input input;
  private final ImportOptions options;
  private final ImportOptions.Csv csv;

  CsvTableLocator(Input input, ImportOptions options) {
    this.input = input;
    this.options = options;
    this.csv = options.csv();
  }

  /**
   * Finds the table, and returns an observer that has seen each of its data lines. The same pass
   * decides whether tab-separated cells are quoted. If not, it starts again with a new observer.
   */
  <T> T scanTable(Function<CsvTable, T> createObserver, BiConsumer<T, Line> observeLine)
      throws IOException {
    CsvTable table = findHeader();
    if (table.header().cells().stream().anyMatch(cell -> cell.contains("\0"))) {
      throw new CommandException(
          getLocation(table.header())
              + ": the header contains a NUL character; pass the file's --encoding, such as UTF-16LE or UTF-16BE");
    }
    if (csv.headerLine() == null) {
      checkHeader(table);
    }
    if (csv.hasQuoting() == null && table.dialect().delimiter() == '\t') {
      T observer = createObserver.apply(table);
      try {
        scanWithQuoting(table, line -> observeLine.accept(observer, line));
        return observer;
      } catch (CSVException e) {
        return scanWithoutQuoting(table, e, createObserver, observeLine);
      }
    }
    boolean mayHaveStrayQuotes = csv.hasQuoting() == null && !quotesPlainCells(table);
    T observer = createObserver.apply(table);
    table.forEachLine(
        _ -> {},
        line -> {
          if (mayHaveStrayQuotes) {
            checkJoinedRows(table, line);
          }
          observeLine.accept(observer, line);
        });
    return observer;
  }

  /** Throws if quotes enclose any cell, which shows a quoted file with a malformed cell. */
  private <T> T scanWithoutQuoting(
      CsvTable quoted,
      CSVException quotingError,
      Function<CsvTable, T> createObserver,
      BiConsumer<T, Line> observeLine)
      throws IOException {
    CsvTable table = new CsvTable(input, new CsvDialect('\t', false), quoted.header());
    T observer = createObserver.apply(table);
    table
        .dialect()
        .readLines(
            input,
            _ -> {},
            line -> {
              if (line.cells().stream().anyMatch(CsvDialect::isQuotedAndEscaped)) {
                throw quoted.createQuotingException(quotingError);
              }
              if (table.isDataLine(line)) {
                observeLine.accept(observer, line);
              }
              return true;
            });
    return observer;
  }

  /** Returns whether quotes enclose every cell of the header, and a cell of the next line. */
  private boolean quotesPlainCells(CsvTable table) throws IOException {
    List<Line> lines =
        readSample(new CsvDialect(table.dialect().delimiter(), false)).stream()
            .filter(line -> line.number() >= table.header().number())
            .toList();
    return lines.size() > 1
        && lines.getFirst().cells().stream().allMatch(CsvDialect::isQuoted)
        && lines.get(1).cells().stream().anyMatch(CsvDialect::isQuoted);
  }

  /** Two stray quotes are valid CSV, and make one cell of the complete rows between them. */
  private void checkJoinedRows(CsvTable table, Line line) {
    List<Integer> counts = line.joinedCellCounts();
    if (!line.hasDelimiter() || counts.size() < 2) {
      return;
    }
    int minCount = csv.allowsShortRows() ? 2 : table.header().cells().size();
    // The cell that a stray quote opens may contain delimiters, which only numbers tell from prose.
    int maxCount =
        hasNumbersAroundEachLine(table, line)
            ? Integer.MAX_VALUE
            : Math.max(table.header().cellCount(), line.cellCount());
    Predicate<Integer> isComplete = count -> count >= minCount && count <= maxCount;
    if (isComplete.test(counts.getFirst())
        && (counts.getLast() == line.cellCount() || counts.getLast() == table.header().cellCount())
        && 2 * counts.stream().filter(isComplete).count() >= counts.size()) {
      throw new CommandException(
          getLocation(line)
              + ": a pair of double quotes joins lines that are complete rows; pass --quotes if that is one cell, or --no-quotes if they are ordinary characters");
    }
  }

  /** Returns whether the record, and each line that it joins, starts and ends with a number. */
  private static boolean hasNumbersAroundEachLine(CsvTable table, Line line) {
    String delimiter = String.valueOf(table.dialect().delimiter());
    return hasNumbersAtBothEnds(line.cells())
        && String.join(delimiter, line.cells())
            .lines()
            .filter(text -> !text.isBlank())
            .allMatch(text -> hasNumbersAtBothEnds(Splitter.on(delimiter).splitToList(text)));
  }

  /** A space after the delimiter shows prose, such as {@code Leeds, 12345}. */
  private static boolean hasNumbersAtBothEnds(List<String> cells) {
    return CsvColumn.FORMATTED_VALUE.matcher(cells.getFirst()).matches()
        && CsvColumn.FORMATTED_VALUE.matcher(cells.getLast()).matches()
        && !cells.getLast().startsWith(" ");
  }

  /** The header is the first line with two values or more, and only its delimiter divides it. */
  private CsvTable findHeader() throws IOException {
    List<CsvDialect> dialects = listDialects();
    List<CsvTable> tables = new ArrayList<>();
    for (CsvDialect dialect : dialects) {
      readSample(dialect).stream()
          .limit(csv.headerLine() == null ? SAMPLE_LINE_COUNT : 1)
          .filter(line -> line.countValues() > 1)
          .findFirst()
          .ifPresent(header -> tables.add(new CsvTable(input, dialect, header)));
    }
    if (tables.isEmpty()) {
      return findSingleColumn(dialects.getFirst());
    }
    tables.sort(Comparator.comparingLong(table -> table.header().number()));
    CsvTable first = tables.getFirst();
    if (tables.size() > 1 && tables.get(1).header().number() == first.header().number()) {
      throw new CommandException(
          "%s: the columns are either %s or %s; pass --delimiter"
              .formatted(
                  getLocation(first.header()),
                  formatCells(first.header()),
                  formatCells(tables.get(1).header())));
    }
    return first;
  }

  private CsvTable findSingleColumn(CsvDialect dialect) throws IOException {
    List<Line> sample = readSample(dialect);
    if (sample.isEmpty()) {
      throw new CommandException(input.name() + ": found no header row that names the columns");
    }
    return new CsvTable(input, dialect, sample.getFirst());
  }

  private List<CsvDialect> listDialects() {
    List<Character> byExtension =
        input.getFormatExtension().equals("tsv") ? List.of('\t') : DELIMITERS;
    boolean hasQuoting = Objects.requireNonNullElse(csv.hasQuoting(), true);
    return (csv.delimiter() == null ? byExtension : List.of(csv.delimiter()))
        .stream().map(delimiter -> new CsvDialect(delimiter, hasQuoting)).toList();
  }

  /** Throws if the line before or after the header could be the header too. */
  private void checkHeader(CsvTable table) throws IOException {
    Line header = table.header();
    if (options.idField() != null && header.cells().contains(options.idField())) {
      return;
    }
    List<Line> sample = readSample(table.dialect());
    int index = sample.indexOf(header);
    // A spreadsheet pads a title to the width of the table, and a report leaves a blank line.
    long unpaddedLineCount =
        sample.subList(0, index).stream().filter(line -> !line.hasDelimiter()).count();
    if (unpaddedLineCount > 1
        || (index > 0 && !sample.get(index - 1).hasDelimiter() && !header.followsBlankLine())) {
      throw createHeaderException(sample.getFirst(), header);
    }
    Line next = sample.get(Math.min(index + 1, sample.size() - 1));
    boolean isSeparated =
        next.followsBlankLine()
            && index + 2 < sample.size()
            && !sample.get(index + 2).followsBlankLine();
    if (next.cells().size() > header.cells().size()
        || !next.hasDelimiter()
        || ((isSeparated || header.hasFormattedValue()) && !next.hasFormattedValue())) {
      throw createHeaderException(header, next);
    }
  }

  /**
   * Spreadsheets quote tab-separated cells, and most other programs do not. Throws {@link
   * CSVException} if the input is not valid with quoting, and asks the user if quoting would join
   * cells.
   */
  private void scanWithQuoting(CsvTable table, Consumer<Line> action) throws IOException {
    List<Line> joinedLines = new ArrayList<>();
    table
        .dialect()
        .readLines(
            input,
            _ -> {},
            line -> {
              if (joinedLines.isEmpty()
                  && line.cells().stream().anyMatch(cell -> cell.contains("\t"))) {
                joinedLines.add(line);
              }
              if (table.isDataLine(line)) {
                action.accept(line);
              }
              return true;
            });

    if (!joinedLines.isEmpty()) {
      throw new CommandException(
          getLocation(joinedLines.getFirst())
              + ": a pair of double quotes encloses a tab; pass --quotes if that is one cell, or --no-quotes if they are ordinary characters");
    }
  }

  private List<Line> readSample(CsvDialect dialect) throws IOException {
    long firstNumber = Objects.requireNonNullElse(csv.headerLine(), 1);
    List<Line> sample = new ArrayList<>();
    try {
      dialect.readLines(
          input,
          _ -> {},
          line ->
              line.number() < firstNumber
                  || (sample.add(line) && sample.size() < SAMPLE_LINE_COUNT));
    } catch (CSVException _) {
      // Quoted cells are malformed under the wrong delimiter. Reading the rows reports a real
      // error.
    }
    return sample;
  }

  private CommandException createHeaderException(Line first, Line second) {
    return new CommandException(
        "%s: the header is either %s or, on line %d, %s; pass --header-line"
            .formatted(
                getLocation(first), formatCells(first), second.number(), formatCells(second)));
  }

  private String getLocation(Line line) {
    return Row.formatLocation(input.name(), line.number());
  }

  private static String formatCells(Line line) {
    return "[" + String.join("] [", line.cells()) + "]";
  }
}
