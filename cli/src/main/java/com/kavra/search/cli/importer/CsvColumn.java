package com.kavra.search.cli.importer;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.model.mapping.DateFormat;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.StringNode;

/**
 * Gives one JSON type to all cells of a CSV column, so that dynamic mapping chooses a type that
 * holds every value. Every cell is passed to {@link #observeCell} before any is converted.
 */
final class CsvColumn {
  /** What the mapping or the options say about a column. */
  enum Declaration {
    STRING,
    NUMBER,
    NONE
  }

  /** Matches what a reader would take for a number or a date, such as $5, 12% or 31/01/2026. */
  private static final Pattern FORMATTED_VALUE =
      Pattern.compile("\\p{Sc}?[-+ ]?\\p{Nd}[\\p{Nd}\\p{P} ]*\\p{Sc}?");

  private static final DateFormat ISO_DATE = DateFormat.forPattern(DateFormat.DEFAULT_PATTERN);

  private final String name;
  private final Declaration declaration;
  private final Set<DecimalSeparator> possibleSeparators;
  private final Map<DecimalSeparator, Boolean> hasFraction = new EnumMap<>(DecimalSeparator.class);
  private boolean isBoolean = true;
  private long cellCount;
  private long numberLikeCount;
  private @Nullable String firstText;
  private @Nullable String firstAmbiguity;
  private @Nullable String firstDecimalComma;

  CsvColumn(String name, Declaration declaration, @Nullable DecimalSeparator separator) {
    this.name = name;
    this.declaration = declaration;
    this.possibleSeparators =
        separator == null ? EnumSet.allOf(DecimalSeparator.class) : EnumSet.of(separator);
  }

  String getName() {
    return name;
  }

  /** Narrows the column's type with a cell that is not empty. */
  void observeCell(String cell, String inputName, long lineNumber) {
    if (declaration == Declaration.STRING) {
      return;
    }
    cellCount++;
    isBoolean &= cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false");
    Map<DecimalSeparator, BigDecimal> readings = new EnumMap<>(DecimalSeparator.class);
    for (DecimalSeparator separator : possibleSeparators) {
      BigDecimal number = separator.parseNumber(cell);
      if (number != null) {
        readings.put(separator, number);
        hasFraction.merge(separator, number.scale() > 0, Boolean::logicalOr);
      }
    }
    if (readings.isEmpty()) {
      if (FORMATTED_VALUE.matcher(cell).matches() && !ISO_DATE.matches(cell)) {
        numberLikeCount++;
      }
      firstText = firstText != null ? firstText : describeCell(cell, inputName, lineNumber);
      return;
    }
    numberLikeCount++;
    if (possibleSeparators.retainAll(readings.keySet())
        && readings.containsKey(DecimalSeparator.COMMA)) {
      firstDecimalComma = describeCell(cell, inputName, lineNumber);
    }
    if (firstAmbiguity == null && Set.copyOf(readings.values()).size() > 1) {
      firstAmbiguity = describeCell(cell, inputName, lineNumber);
    }
  }

  /** Throws if the numbers have two readings. Tells the user if apparent numbers become text. */
  void checkType(CsvDialect dialect, RowSink sink) {
    // Programs that write decimal commas separate cells with semicolons.
    if (declaration == Declaration.NONE
        && isNumeric()
        && firstDecimalComma != null
        && dialect.delimiter() != ';') {
      throw new CommandException(
          firstDecimalComma
              + " is a number or a list; pass --decimal-separator comma for a number, or point for text");
    }
    if (isNumeric() && possibleSeparators.size() > 1 && firstAmbiguity != null) {
      throw new CommandException(
          firstAmbiguity + " has two readings; pass --decimal-separator point or comma");
    }
    if (!isNumeric() && 2 * numberLikeCount > cellCount) {
      sink.printNote(
          firstText + " is not a plain number or an ISO date, so the column is imported as text");
    }
  }

  /** Converts a cell that is not empty. The server rejects one that does not fit the mapping. */
  JsonNode convertCell(String cell) {
    if (declaration != Declaration.STRING && isBoolean) {
      return BooleanNode.valueOf(Boolean.parseBoolean(cell));
    }
    DecimalSeparator separator = possibleSeparators.iterator().next();
    BigDecimal number = isNumeric() ? separator.parseNumber(cell) : null;
    if (number == null) {
      return StringNode.valueOf(cell);
    }
    int minScale = hasFractions() ? 1 : 0;
    return DecimalNode.valueOf(number.setScale(Math.max(minScale, number.scale())));
  }

  /** Returns whether the column is numeric and some cell has decimal places. */
  boolean hasFractions() {
    return isNumeric() && hasFraction.getOrDefault(possibleSeparators.iterator().next(), false);
  }

  private boolean isNumeric() {
    return declaration == Declaration.NUMBER
        || (declaration == Declaration.NONE && firstText == null);
  }

  private String describeCell(String cell, String inputName, long lineNumber) {
    return "%s: [%s] in column [%s]"
        .formatted(Row.formatLocation(inputName, lineNumber), cell, name);
  }
}
