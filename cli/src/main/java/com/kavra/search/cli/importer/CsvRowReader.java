package com.kavra.search.cli.importer;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.CsvColumn.Declaration;
import com.kavra.search.cli.importer.CsvTable.Line;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** Reads a CSV input twice: to find the type of each column, then to convert the rows. */
final class CsvRowReader {
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");

  private final CsvTable table;
  private final String inputName;
  private final IndexMapping mapping;
  private final RowSink sink;
  private final List<CsvColumn> columns = new ArrayList<>();

  CsvRowReader(Input input, ImportOptions options, IndexMapping mapping, RowSink sink)
      throws IOException {
    this.table = CsvTable.locate(input);
    this.inputName = input.name();
    this.mapping = mapping;
    this.sink = sink;
    List<String> names = table.header().cells();
    if (options.idField() != null && !names.contains(options.idField())) {
      throw new CommandException(
          "%s: --id-field [%s] is not one of the columns %s"
              .formatted(getLocation(table.header()), options.idField(), names));
    }
    for (String name : names) {
      if (!name.isEmpty() && names.indexOf(name) != names.lastIndexOf(name)) {
        throw new CommandException(
            "%s: two columns are named [%s]".formatted(getLocation(table.header()), name));
      }
      Declaration declaration =
          name.equals(options.idField()) ? Declaration.STRING : findDeclaration(mapping, name);
      columns.add(new CsvColumn(name, declaration, options.decimalSeparator()));
    }
  }

  void readRows(LongConsumer progress) throws IOException {
    if (table.header().number() > 1) {
      sink.printNote(getLocation(table.header()) + " is the header; earlier lines are skipped");
    }
    table.forEachLine(_ -> {}, this::observeLine);
    for (CsvColumn column : columns) {
      column.checkType(sink);
      if (column.hasFractions()) {
        mapping.checkAcceptsFractions(inputName, column.getName(), sink);
      }
    }
    table.forEachLine(progress, this::convertLine);
  }

  private void observeLine(Line line) {
    if (isFooter(line)) {
      return;
    }
    for (int i = 0; i < Math.min(columns.size(), line.cells().size()); i++) {
      if (!line.cells().get(i).isEmpty()) {
        columns.get(i).observeCell(line.cells().get(i), inputName, line.number());
      }
    }
  }

  private void convertLine(Line line) {
    if (isFooter(line)) {
      sink.rejectRow(getLocation(line), line.cells() + " looks like a total or a footnote");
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

  private boolean isFooter(Line line) {
    return (line.cells().size() == 1 && columns.size() > 2)
        || TOTAL_LABEL.matcher(line.cells().getFirst()).matches();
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
