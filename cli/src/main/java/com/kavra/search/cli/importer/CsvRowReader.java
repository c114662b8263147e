package com.kavra.search.cli.importer;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.CsvColumn.Declaration;
import com.kavra.search.cli.importer.CsvDialect.Line;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import tools.jackson.databind.node.ObjectNode;

/** Reads a CSV input twice: to find the type of each column, then to convert the rows. */
final class CsvRowReader {

  private final CsvTable table;
  private final String inputName;
  private final IndexMapping mapping;
  private final RowSink sink;
  private final List<CsvColumn> columns = new ArrayList<>();
  private final StringFields stringFields = new StringFields();

  private CsvRowReader(CsvTable table, ImportOptions options, IndexMapping mapping, RowSink sink) {
    this.table = table;
    this.inputName = table.input().name();
    this.mapping = mapping;
    this.sink = sink;
    List<String> names = table.header().cells();
    if (options.idField() != null && !names.contains(options.idField())) {
      throw new CommandException(
          "%s: --id-field [%s] is not one of the columns %s; if that is not the header, pass --header-line"
              .formatted(getLocation(table.header()), options.idField(), names));
    }
    for (String name : names) {
      if (!name.isEmpty() && names.indexOf(name) != names.lastIndexOf(name)) {
        throw new CommandException(
            "%s: two columns are named [%s]".formatted(getLocation(table.header()), name));
      }
      Declaration declaration =
          name.equals(options.idField()) ? Declaration.STRING : findDeclaration(mapping, name);
      columns.add(new CsvColumn(name, declaration, options.csv().decimalSeparator()));
    }
  }

  /** Makes the first pass over {@code input}. */
  static CsvRowReader scanInput(
      Input input, ImportOptions options, IndexMapping mapping, RowSink sink) throws IOException {
    return new CsvTableLocator(input, options)
        .scanTable(
            table -> new CsvRowReader(table, options, mapping, sink), CsvRowReader::observeLine);
  }

  void readRows(LongConsumer progress) throws IOException {
    if (table.header().number() > 1) {
      sink.printNote(getLocation(table.header()) + " is the header; earlier lines are skipped");
    }

    for (CsvColumn column : columns) {
      column.checkType(table.dialect(), sink);
      if (column.hasFractions()) {
        mapping.checkAcceptsFractions(inputName, column.getName(), sink);
      }
    }
    stringFields.mapMixedFields(mapping, inputName, sink);
    table.forEachLine(progress, this::convertLine);
  }

  private void observeLine(Line line) {
    if (lacksDelimiter(line)) {
      return;
    }
    for (int i = 0; i < Math.min(columns.size(), line.cells().size()); i++) {
      if (!line.cells().get(i).isEmpty()) {
        columns.get(i).observeCell(line.cells().get(i), inputName, line.number());
        stringFields.observeString(columns.get(i).getName(), line.cells().get(i));
      }
    }
  }

  private void convertLine(Line line) {
    if (lacksDelimiter(line)) {
      sink.rejectRow(
          getLocation(line),
          "%s has no delimiter, but the header has %d columns"
              .formatted(line.cells(), columns.size()));
      return;
    }
    ObjectNode document = Json.MAPPER.createObjectNode();
    for (int i = 0; i < line.cells().size(); i++) {
      String cell = line.cells().get(i);
      if (cell.isEmpty()) {
        continue;
      }
      if (i >= columns.size() || columns.get(i).getName().isEmpty()) {
        sink.rejectRow(
            getLocation(line), "[%s] is in column %d, which has no header".formatted(cell, i + 1));
        return;
      }
      document.set(columns.get(i).getName(), columns.get(i).convertCell(cell));
    }
    sink.acceptRow(new Row(inputName, line.number(), document));
  }

  private boolean lacksDelimiter(Line line) {
    return !line.hasDelimiter() && columns.size() > 1;
  }

  private String getLocation(Line line) {
    return Row.formatLocation(inputName, line.number());
  }

  private static Declaration findDeclaration(IndexMapping mapping, String columnName) {
    return switch (mapping.getType(columnName)) {
      case "", "boolean" -> Declaration.NONE;
      case "text", "keyword", "date" -> Declaration.STRING;
      default -> Declaration.NUMBER;
    };
  }
}
