package com.kavra.search.server.rest.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.NamePatterns;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.rest.common.Parameters;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Formats rows of type {@code R} as the parameters of a {@code _cat} request ask. */
final class CatTable<R> {
  static final List<String> PARAMETERS = List.of("v", "h", "s", "format", "bytes", "help");

  private static final List<String> BYTE_UNITS = List.of("b", "kb", "mb", "gb", "tb", "pb");

  /** A cell is null, a {@link Number}, a {@link ByteCount}, or anything else as its string. */
  record Column<R>(String name, Function<R, @Nullable Object> cell) {}

  /** A cell that is shown with a unit. */
  record ByteCount(long value) {}

  private final List<Column<R>> columns = new ArrayList<>();
  private final boolean isJson;
  private final boolean hasHeader;
  private final boolean isHelp;
  private final @Nullable String byteUnit;
  private Comparator<R> order = (_, _) -> 0;

  /** Validates the request's parameters against {@code allColumns}. */
  CatTable(RestRequest request, List<Column<R>> allColumns) {
    Parameters.checkChoice(request, "format", "json", "text", "txt");
    Parameters.checkChoice(request, "bytes", BYTE_UNITS.toArray(String[]::new));
    isJson = "json".equals(request.findParameter("format"));
    hasHeader = request.getBoolean("v", false);
    byteUnit = request.findParameter("bytes");
    isHelp = request.getBoolean("help", false);
    List<String> patterns = request.getList("h");
    for (String pattern : isHelp || patterns.isEmpty() ? List.of("*") : patterns) {
      columns.addAll(findColumns(request, "h", pattern, allColumns));
    }
    for (String key : request.getList("s")) {
      Column<R> column =
          findColumns(request, "s", key.replaceFirst(":(asc|desc)$", ""), allColumns).getFirst();
      Comparator<R> ascending =
          (left, right) -> compareCells(column.cell().apply(left), column.cell().apply(right));
      order = order.thenComparing(key.endsWith(":desc") ? ascending.reversed() : ascending);
    }
  }

  RestResponse render(List<R> rows) {
    List<@Nullable String[]> lines = new ArrayList<>();
    if (isHelp) {
      columns.forEach(column -> lines.add(new String[] {column.name()}));
      return renderText(lines);
    }
    rows.stream().sorted(order).forEach(row -> lines.add(formatRow(row)));
    if (isJson) {
      return RestResponse.ofJson(200, json -> writeJson(json, lines));
    }
    if (hasHeader) {
      lines.addFirst(columns.stream().map(Column::name).toArray(String[]::new));
    }
    return renderText(lines);
  }

  private RestResponse renderText(List<@Nullable String[]> lines) {
    return RestResponse.ofBytes(200, "text/plain; charset=UTF-8", alignText(lines).getBytes(UTF_8));
  }

  private static <R> List<Column<R>> findColumns(
      RestRequest request, String parameter, String pattern, List<Column<R>> allColumns) {
    List<Column<R>> matches =
        allColumns.stream().filter(column -> NamePatterns.matches(pattern, column.name())).toList();
    if (matches.isEmpty()) {
      throw request.rejectParameter(
          parameter, "a list of the columns " + allColumns.stream().map(Column::name).toList());
    }
    return matches;
  }

  private static int compareCells(@Nullable Object left, @Nullable Object right) {
    if (left instanceof ByteCount(long first) && right instanceof ByteCount(long second)) {
      return Long.compare(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      return Long.compare(first.longValue(), second.longValue());
    }
    return left == null || right == null
        ? Boolean.compare(left != null, right != null)
        : left.toString().compareTo(right.toString());
  }

  private @Nullable String[] formatRow(R row) {
    @Nullable String[] cells = new String[columns.size()];
    for (int index = 0; index < cells.length; index++) {
      Object cell = columns.get(index).cell().apply(row);
      if (cell != null) {
        cells[index] = cell instanceof ByteCount(long value) ? formatBytes(value) : cell.toString();
      }
    }
    return cells;
  }

  private String formatBytes(long byteCount) {
    if (byteUnit != null) {
      return Long.toString(byteCount >> (10 * BYTE_UNITS.indexOf(byteUnit)));
    }
    int unitIndex =
        Math.clamp((63 - Long.numberOfLeadingZeros(byteCount)) / 10, 0, BYTE_UNITS.size() - 1);
    BigDecimal amount =
        BigDecimal.valueOf(byteCount)
            .divide(BigDecimal.valueOf(1L << (10 * unitIndex)), 1, RoundingMode.DOWN);
    return amount.stripTrailingZeros().toPlainString() + BYTE_UNITS.get(unitIndex);
  }

  private void writeJson(JsonGenerator json, List<@Nullable String[]> lines) {
    json.writeStartArray();
    for (@Nullable String[] line : lines) {
      json.writeStartObject();
      for (int index = 0; index < line.length; index++) {
        json.writeStringProperty(columns.get(index).name(), line[index]);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private String alignText(List<@Nullable String[]> lines) {
    int[] widths = new int[lines.isEmpty() ? 0 : lines.getFirst().length];
    for (@Nullable String[] line : lines) {
      Arrays.setAll(widths, index -> Math.max(widths[index], getText(line, index).length()));
    }
    StringBuilder text = new StringBuilder();
    for (@Nullable String[] line : lines) {
      for (int index = 0; index < line.length - 1; index++) {
        String cell = getText(line, index);
        text.append(cell).repeat(' ', widths[index] - cell.length() + 1);
      }
      text.append(getText(line, line.length - 1)).append('\n');
    }
    return text.toString();
  }

  private static String getText(@Nullable String[] line, int index) {
    String cell = line[index];
    return cell == null ? "" : cell;
  }
}
