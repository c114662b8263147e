package com.kavra.search.cli.importer;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * How to read the inputs, and where their rows go.
 *
 * @param idField the field that holds each row's id, or null for generated ids
 * @param versionField the field that holds each row's external version, or null to always overwrite
 * @param format the format of every input, or null to go by each one's extension
 * @param encoding the encoding of inputs that have no byte order mark
 */
public record ImportOptions(
    String index,
    @Nullable String idField,
    @Nullable String versionField,
    @Nullable Format format,
    Charset encoding,
    Csv csv) {
  /** What the user said about CSV inputs. Each component that is null comes from the input. */
  public record Csv(
      @Nullable Character delimiter,
      @Nullable Boolean hasQuoting,
      @Nullable Integer headerLine,
      @Nullable DecimalSeparator decimalSeparator,
      boolean allowsShortRows,
      boolean allowsScientificNotation) {}

  /** An input format. JSON covers an array of objects and JSON Lines. */
  public enum Format {
    JSON,
    CSV
  }
}
