package com.kavra.search.cli.importer;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * How a CSV input separates its cells.
 *
 * @param hasQuoting false if a double quote is an ordinary character
 */
record CsvDialect(char delimiter, boolean hasQuoting) {
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
  private static final Pattern COMMENT = Pattern.compile("#+ +\\p{L}");

  /**
   * One of the lines that quotes join into a record.
   *
   * @param cellCount the number of cells that the line would have alone
   * @param unspacedCellCount the same without the delimiters that a space follows, as in prose
   */
  record JoinedLine(int cellCount, int unspacedCellCount) {}

  /**
   * A record that is not blank, with its cells trimmed and trailing empty cells removed.
   *
   * @param cellCount the number of cells, trailing empty ones included
   * @param joinedLines if quotes join several lines, those that are not blank; otherwise empty
   */
  record Line(
      long number,
      List<String> cells,
      int cellCount,
      boolean followsBlankLine,
      List<JoinedLine> joinedLines) {
    boolean hasDelimiter() {
      return cellCount > 1;
    }

    boolean hasFormattedValue() {
      return cells.stream().anyMatch(CsvColumn.FORMATTED_VALUE.asMatchPredicate());
    }

    boolean startsWithCommentMarker() {
      return cells.getFirst().startsWith("#");
    }

    /** Returns whether every value is a comment. {@code #1} and {@code #ff0000} are data. */
    boolean isComment() {
      return startsWithCommentMarker()
          && cells.stream().allMatch(cell -> cell.isEmpty() || COMMENT.matcher(cell).lookingAt());
    }

    String formatCells() {
      return "[" + String.join("] [", cells) + "]";
    }

    long countValues() {
      return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }
  }

  /** Reads lines until {@code visitor} returns false. */
  void readLines(Input input, LongConsumer progress, Predicate<Line> visitor) throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setQuote(hasQuoting ? Character.valueOf('"') : null)
            .setIgnoreSurroundingSpaces(true)
            .get();
    try (CSVParser parser = format.parse(input.openReader(progress))) {
      long lineNumber = 1;
      boolean followsBlankLine = false;
      for (CSVRecord csvRecord : parser) {
        List<String> cells = new ArrayList<>(csvRecord.stream().map(this::trimCell).toList());
        while (!cells.isEmpty() && cells.getLast().isEmpty()) {
          cells.removeLast();
        }
        if (!cells.isEmpty()
            && !visitor.test(
                new Line(
                    lineNumber,
                    cells,
                    csvRecord.size(),
                    followsBlankLine,
                    splitJoinedLines(csvRecord)))) {
          return;
        }
        followsBlankLine = cells.isEmpty();
        lineNumber = parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private List<JoinedLine> splitJoinedLines(CSVRecord csvRecord) {
    if (csvRecord.stream().noneMatch(LINE_BREAK::matchesAnyOf)) {
      return List.of();
    }
    return csvRecord.stream()
        .map(cell -> LINE_BREAK.matchesAnyOf(cell) ? cell : "")
        .collect(Collectors.joining(String.valueOf(delimiter)))
        .lines()
        .filter(text -> !text.isBlank())
        .map(
            text -> {
              int cellCount = CharMatcher.is(delimiter).countIn(text) + 1;
              int spacedCount = text.length() - text.replace(delimiter + " ", " ").length();
              return new JoinedLine(cellCount, cellCount - spacedCount);
            })
        .toList();
  }

  /** In concatenated files a byte order mark precedes a later header, and hides its first quote. */
  private String trimCell(String cell) {
    if (!cell.startsWith("\ufeff")) {
      return CharMatcher.whitespace().trimFrom(cell);
    }
    String text = cell.substring(1);
    return CharMatcher.whitespace()
        .trimFrom(hasQuoting && isQuoted(text) ? text.substring(1, text.length() - 1) : text);
  }

  static boolean isQuoted(String text) {
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"");
  }

  /** Excludes a cell such as {@code "Alto" shelf 40"}, whose first and last quotes are no pair. */
  static boolean isQuotedAndEscaped(String text) {
    return isQuoted(text)
        && !text.substring(1, text.length() - 1)
            .replace("\\\"", "")
            .replace("\"\"", "")
            .contains("\"");
  }
}
