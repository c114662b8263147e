package com.kavra.search.cli.importer;

import com.kavra.search.cli.client.CommandException;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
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

  private final String name;
  private final Declaration declaration;
  private final Set<DecimalSeparator> possibleSeparators;
  private final Map<DecimalSeparator, Boolean> hasFraction = new EnumMap<>(DecimalSeparator.class);
  private boolean isBoolean = true;
  private long numberCount;
  private long textCount;
  private @Nullable String firstText;
  private @Nullable String firstAmbiguity;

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
      textCount++;
      firstText = firstText != null ? firstText : describeCell(cell, inputName, lineNumber);
      return;
    }
    numberCount++;
    possibleSeparators.retainAll(readings.keySet());
    if (firstAmbiguity == null && Set.copyOf(readings.values()).size() > 1) {
      firstAmbiguity = describeCell(cell, inputName, lineNumber);
    }
  }

  /** Throws if the numbers have two readings. Tells the user if a few cells make a column text. */
  void checkType(RowSink sink) {
    if (isNumeric() && possibleSeparators.size() > 1 && firstAmbiguity != null) {
      throw new CommandException(
          firstAmbiguity + " has two readings; pass --decimal-separator point or comma");
    }
    if (!isNumeric() && numberCount > textCount) {
      sink.printNote(firstText + " is not a number, so the column is imported as text");
    }
  }

  /** Converts a cell that is not empty. The server judges one that does not fit the mapping. */
  JsonNode convertCell(String cell) {
    if (declaration != Declaration.STRING && isBoolean) {
      return BooleanNode.valueOf(Boolean.parseBoolean(cell));
    }
    DecimalSeparator separator = possibleSeparators.iterator().next();
    BigDecimal number = isNumeric() ? separator.parseNumber(cell) : null;
    if (number == null) {
      return StringNode.valueOf(cell);
    }
    int minScale = hasFraction.getOrDefault(separator, false) ? 1 : 0;
    return DecimalNode.valueOf(number.setScale(Math.max(minScale, number.scale())));
  }

  private boolean isNumeric() {
    return declaration == Declaration.NUMBER || (declaration == Declaration.NONE && textCount == 0);
  }

  private String describeCell(String cell, String inputName, long lineNumber) {
    return "%s: [%s] in column [%s]"
        .formatted(Row.formatLocation(inputName, lineNumber), cell, name);
  }
}
