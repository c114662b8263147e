package com.kavra.search.cli.importer;

import static java.util.function.Predicate.not;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.CsvDialect.Line;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides from the first lines of a CSV input whether a line is its header. */
final class CsvHeaderValidator {
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
  private static final Pattern CODE_OR_ADDRESS = Pattern.compile("\\S*(\\d|@|://)\\S*");

  private enum ValueKind {
    NUMBER_OR_DATE,
    BOOLEAN,
    CODE_OR_ADDRESS,
    TEXT
  }

  private final String inputName;
  private final List<Line> sample;
  private final ImportOptions options;
  private final Predicate<String> isMappedField;

  CsvHeaderValidator(
      String inputName, List<Line> sample, ImportOptions options, Predicate<String> isMappedField) {
    this.inputName = inputName;
    this.sample = sample;
    this.options = options;
    this.isMappedField = isMappedField;
  }

  /** Throws if {@code header} lacks a column that an option names, or may not be the header. */
  void validateHeader(Line header) {
    checkHasColumn(header, "--id-field", options.idField());
    if (options.csv().headerLine() == null) {
      if (options.idField() == null) {
        checkAdjacentLines(header);
        checkIsNoRow(header);
      }
      checkHasNoSecondHeader(header);
    }
    checkHasColumn(header, "--version-field", options.versionField());
  }

  /** Returns whether {@code line} has known column names, or differs in kind from its columns. */
  boolean hasHeaderEvidence(Line line) {
    return hasHeaderEvidence(line, /* acceptsPlaceholders= */ true);
  }

  /**
   * Implements {@link #hasHeaderEvidence(Line)}.
   *
   * @param acceptsPlaceholders whether the contrast counts if a row could have it too, because all
   *     of it is one word, like {@code unknown}, or words that usually stand for a missing value
   */
  private boolean hasHeaderEvidence(Line line, boolean acceptsPlaceholders) {
    if (options.idField() != null) {
      return line.cells().contains(options.idField());
    }
    Set<String> contrastingNames = new HashSet<>();
    boolean hasRowValue = false;
    int textCellCount = 0;
    int commonNameCount = 0;
    for (int i = 0; i < line.cells().size(); i++) {
      String name = line.cells().get(i);
      List<String> values = listColumnValues(line, i);
      if (name.isEmpty()) {
        continue;
      }
      if (values.contains(name)) {
        hasRowValue = true;
      } else if (isMappedField.test(name) || ColumnNames.isDistinctiveName(name)) {
        return true;
      } else if (ColumnNames.isCommonName(name)) {
        commonNameCount++;
      }
      ValueKind nameKind = classifyValue(name);
      textCellCount += nameKind == ValueKind.NUMBER_OR_DATE ? 0 : 1;
      List<ValueKind> kinds = values.stream().map(CsvHeaderValidator::classifyValue).toList();
      hasRowValue |=
          kinds.contains(nameKind) && (nameKind != ValueKind.TEXT || resemblesValues(name, values));
      long contrastCount =
          kinds.stream().filter(kind -> kind != ValueKind.TEXT && kind != nameKind).count();
      if (2 * contrastCount > kinds.size()) {
        contrastingNames.add(name);
      }
    }
    boolean hasContrast =
        acceptsPlaceholders || commonNameCount > 0
            ? !contrastingNames.isEmpty()
            : contrastingNames.stream().filter(not(ColumnNames::isPlaceholder)).count() > 1;
    return commonNameCount >= Math.clamp(textCellCount, 1, 2)
        || (hasContrast && (commonNameCount > 0 || !hasRowValue));
  }

  /**
   * Returns whether {@code cell} is an unknown phrase that starts in lower case, or in upper case
   * as one among {@code values} does.
   */
  private static boolean resemblesValues(String cell, List<String> values) {
    Predicate<String> isCapitalizedPhrase =
        text -> text.contains(" ") && Character.isUpperCase(text.codePointAt(0));
    return cell.contains(" ")
        && !ColumnNames.isCommonName(cell)
        && (Character.isLowerCase(cell.codePointAt(0))
            || values.stream().anyMatch(isCapitalizedPhrase));
  }

  /**
   * Returns which of a line with a comment marker and the line after it is the header, given that
   * both have evidence of it, or throws if their names do not decide.
   */
  Line selectHeader(Line marked, Line unmarked) {
    if (marked.cells().size() != unmarked.cells().size()
        || hasMostlyKnownNames(unmarked)
        || options.idField() != null) {
      return unmarked;
    }
    if (hasMostlyKnownNames(marked)) {
      return marked;
    }
    throw createAmbiguityException(marked, unmarked);
  }

  private boolean isKnownName(String cell) {
    return ColumnNames.isCommonName(cell) || isMappedField.test(cell);
  }

  private List<String> listColumnValues(Line header, int columnIndex) {
    return listLinesAfter(header).stream()
        .filter(line -> columnIndex < line.cells().size() && !line.cells().equals(header.cells()))
        .map(line -> line.cells().get(columnIndex))
        .filter(cell -> !cell.isEmpty())
        .toList();
  }

  private List<Line> listLinesAfter(Line header) {
    return sample.stream()
        .filter(line -> line.number() > header.number() && !line.isComment())
        .toList();
  }

  private static ValueKind classifyValue(String cell) {
    if (CsvColumn.FORMATTED_VALUE.matcher(cell).matches()) {
      return ValueKind.NUMBER_OR_DATE;
    }
    if (CsvColumn.isBooleanCell(cell)) {
      return ValueKind.BOOLEAN;
    }
    return cell.length() < 2048 && CODE_OR_ADDRESS.matcher(cell).matches()
        ? ValueKind.CODE_OR_ADDRESS
        : ValueKind.TEXT;
  }

  private void checkHasColumn(Line header, String option, @Nullable String name) {
    if (name != null && !header.cells().contains(name)) {
      throw createException(
          header,
          "%s [%s] is not one of the columns %s; %s"
              .formatted(
                  option, name, header.formatCells(), suggestCorrection(header, option, name)));
    }
  }

  private String suggestCorrection(Line header, String option, String name) {
    Optional<String> sameLetters =
        header.cells().stream().filter(name::equalsIgnoreCase).findFirst();
    if (sameLetters.isPresent()) {
      return "pass %s '%s'".formatted(option, sameLetters.get());
    }
    Optional<Line> lineWithName =
        sample.stream().filter(line -> line.cells().contains(name)).findFirst();
    if (lineWithName.isPresent()) {
      return "if line %1$d is the header, pass --header-line %1$d"
          .formatted(lineWithName.get().number());
    }
    if (header.cells().size() == 1 && header.cells().getFirst().contains(name)) {
      return "pass the --delimiter that separates the columns";
    }
    return header.cells().stream().anyMatch(this::isKnownName)
        ? "pass one of them as " + option
        : "pass one of them as %s, or add a header if that line is a row".formatted(option);
  }

  /** Throws if the line before or after {@code header} could be the header too. */
  private void checkAdjacentLines(Line header) {
    List<Line> titles =
        sample.stream()
            .filter(line -> line.number() < header.number() && !line.startsWithCommentMarker())
            .toList();
    // A spreadsheet pads a title to the width of the table, and a report leaves a blank line.
    boolean mayHaveOneColumn =
        titles.stream().filter(line -> !line.hasDelimiter()).count() > 1
            || (!titles.isEmpty()
                && !titles.getLast().hasDelimiter()
                && !header.followsBlankLine());
    if (mayHaveOneColumn && !hasMostlyKnownNames(header)) {
      throw createAmbiguityException(titles.getFirst(), header);
    }
    List<Line> rows = listLinesAfter(header);
    if (rows.isEmpty() || hasMostlyKnownNames(header)) {
      return;
    }
    Line next = rows.getFirst();
    boolean isSeparated =
        next.followsBlankLine() && rows.size() > 1 && !rows.get(1).followsBlankLine();
    // A wider or narrower line with numbers is a damaged row, which is rejected by itself.
    if ((isSeparated
            || header.hasFormattedValue()
            || next.cells().size() > header.cells().size()
            || (header.hasDelimiter() && !next.hasDelimiter()))
        && !next.hasFormattedValue()) {
      throw createAmbiguityException(
          header, rows.stream().filter(this::hasMostlyKnownNames).findFirst().orElse(next));
    }
  }

  private void checkIsNoRow(Line header) {
    for (String name : header.cells()) {
      if (CsvColumn.FORMATTED_VALUE.matcher(name).matches() && !YEAR.matcher(name).matches()) {
        throw createRowException(header, "[%s] is a value or a column name".formatted(name));
      }
    }
    if (!hasHeaderEvidence(header)) {
      throw createRowException(
          header,
          header.formatCells() + " is the header or the first row, since it resembles the rows");
    }
    if (!hasHeaderEvidence(header, /* acceptsPlaceholders= */ false)) {
      throw createRowException(
          header,
          header.formatCells()
              + " is the header, or the first row with a word in place of a number or code");
    }
  }

  /** Export templates have a row of labels, descriptions or units beside the row of field names. */
  private void checkHasNoSecondHeader(Line header) {
    Line next =
        listLinesAfter(header).stream()
            .filter(line -> !line.cells().equals(header.cells()))
            .findFirst()
            .orElse(null);
    if (next == null) {
      return;
    }
    if (hasMostlyKnownNames(next) && !repeatsNamesInPlace(header, next)) {
      throw createAmbiguityException(header, next);
    }
    if (hasOnlyUnits(next)) {
      throw createException(
          next,
          "%s has text only where the other rows have numbers; remove it if it lists units, or pass --header-line %d if it is a row"
              .formatted(next.formatCells(), header.number()));
    }
  }

  private boolean hasOnlyUnits(Line line) {
    return !line.hasFormattedValue()
        && IntStream.range(0, line.cells().size())
            .filter(i -> !line.cells().get(i).isEmpty() && !line.cells().get(i).equals("-"))
            .mapToObj(i -> listColumnValues(line, i))
            .allMatch(
                values ->
                    values.size() > 1
                        && values.stream().allMatch(CsvColumn.FORMATTED_VALUE.asMatchPredicate()));
  }

  /** A survey's checkbox has the name of its column as its value. */
  private static boolean repeatsNamesInPlace(Line header, Line line) {
    return IntStream.range(0, Math.min(header.cells().size(), line.cells().size()))
        .anyMatch(i -> line.cells().get(i).equals(header.cells().get(i)));
  }

  private boolean hasMostlyKnownNames(Line line) {
    long knownCount = line.cells().stream().filter(this::isKnownName).count();
    return knownCount > 1 && 2 * knownCount > line.countValues();
  }

  private CommandException createRowException(Line header, String ambiguity) {
    return listLinesAfter(header).stream()
        .filter(this::hasMostlyKnownNames)
        .findFirst()
        .map(line -> createAmbiguityException(header, line))
        .orElseGet(
            () ->
                createException(
                    header,
                    "%s; add a header if that line is a row, or pass --header-line %d"
                        .formatted(ambiguity, header.number())));
  }

  private CommandException createAmbiguityException(Line first, Line second) {
    return createException(
        first,
        "the header is either %s or, on line %d, %s; pass --header-line %d or --header-line %d"
            .formatted(
                first.formatCells(),
                second.number(),
                second.formatCells(),
                first.number(),
                second.number()));
  }

  private CommandException createException(Line line, String reason) {
    return new CommandException(Row.formatLocation(inputName, line.number()) + ": " + reason);
  }
}
