package com.kavra.search.acceptance.storage;

import com.google.common.base.CaseFormat;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.cli.local.LocalClusterSettings;
import java.util.List;
import java.util.Map;

/** Requests whose log entry ends a node of release 0.1.0 with {@link OutOfMemoryError}. */
enum ExpandingEntry {
  /** Keyword updates that each rewrite a large document. */
  KEYWORD_UPDATES,
  /** A long text in a field with 30 sub-fields. */
  SUB_FIELDS;

  static final int UPDATE_COUNT = 600;
  static final String INDEX_DEFINITION =
      "{\"mappings\": {\"properties\": {\"wide\": {\"type\": \"text\", \"fields\": {%s}}}}}"
          .formatted(Documents.joinNumbered(30, "\"f%d\": {\"type\": \"text\"}", ","));

  /** The port differs from that of {@link StoredFormatIT}, which may run at the same time. */
  static final LocalClusterSettings NODE_SETTINGS =
      new LocalClusterSettings(31_710, "256m", List.of(), Map.of());

  StoredFormatFixture getFixture() {
    String name = CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    return new StoredFormatFixture(
        StoredFormatFixture.ROOT.resolveSibling("expanding-entries").resolve(name));
  }

  String createBulkBody() {
    return switch (this) {
      case KEYWORD_UPDATES ->
          Documents.joinNumbered(
              UPDATE_COUNT, "{\"update\":{\"_id\":\"large\"}}\n{\"doc\":{\"tag\":\"t%d\"}}\n", "");
      case SUB_FIELDS ->
          "{\"index\":{\"_id\":\"wide\"}}\n{\"wide\":\"%s\",\"tag\":\"wide\"}\n"
              .formatted("a b c d ".repeat(250_000));
    };
  }
}
