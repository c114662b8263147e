package com.kavra.search.server.rest.document;

import static com.kavra.search.model.ErrorType.ILLEGAL_ARGUMENT;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.server.rest.common.LineReader;
import com.kavra.search.server.rest.common.Parameters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the body of a bulk request. A bad action line fails the whole request, since the lines
 * after it cannot be paired with certainty. Any other fault fails only its item.
 */
final class BulkParser {
  /**
   * Bounds the objects that a body of tiny actions expands to, and exceeds what fits the 5 MB that
   * the official JavaScript client sends at once.
   */
  static final int MAX_ITEM_COUNT = 200_000;

  private final byte[] body;
  private final LineReader lines;
  private final String defaultIndex;
  private final SourceFilter defaultSourceFilter;
  private final MemoryAccount memoryAccount;

  private BulkParser(
      byte[] body,
      @Nullable String defaultIndex,
      SourceFilter defaultSourceFilter,
      MemoryAccount memoryAccount) {
    this.defaultSourceFilter = defaultSourceFilter;
    this.memoryAccount = memoryAccount;
    this.body = body;
    this.lines = new LineReader(body, "bulk");
    this.defaultIndex = defaultIndex == null ? "" : defaultIndex;
  }

  /**
   * Reserves the memory of each item and of its part of the response, so that a request which is
   * too large is refused before any write.
   */
  static List<BulkItem> parse(
      byte[] body,
      @Nullable String defaultIndex,
      SourceFilter defaultSourceFilter,
      MemoryAccount memoryAccount) {
    return new BulkParser(body, defaultIndex, defaultSourceFilter, memoryAccount).readItems();
  }

  private List<BulkItem> readItems() {
    List<BulkItem> items = new ArrayList<>();
    while (lines.advance()) {
      if (lines.isBlank()) {
        continue;
      }
      if (items.size() == MAX_ITEM_COUNT) {
        throw ErrorType.TOO_LARGE.createException(
            "a bulk request may have at most %d actions", MAX_ITEM_COUNT);
      }
      BulkItem item = readItem(readActionLine());
      memoryAccount.reserve(WriteResponses.estimateItemBytes(item));
      items.add(item);
    }
    if (items.isEmpty()) {
      throw ErrorType.VALIDATION.createException("the bulk request has no action");
    }
    // The items hold copies of their sources. Counted last, so that only other requests are
    // refused.
    memoryAccount.reserveUnconditionally(body.length);
    return items;
  }

  private BulkItem readItem(WriteBuilder write) {
    if (write.kind != WriteKind.DELETE && !lines.advance()) {
      throw ILLEGAL_ARGUMENT.createException(
          "the [%s] action on line [%d] is not followed by a document",
          write.kind.getActionName(), lines.getLineNumber());
    }
    try {
      WriteRequest request = write.build(body, lines.getOffset(), lines.getLength());
      return new BulkItem.Valid(write.kind, request, write.sourceFilter);
    } catch (KavraException e) {
      if (e.getType() == ErrorType.BUSY) {
        // The retry of this item alone would overtake the later ones for its id.
        throw e;
      }
      return new BulkItem.Invalid(write.kind, write.index, write.id, e.toCompactForm());
    }
  }

  private WriteBuilder readActionLine() {
    WriteBuilder compact =
        new CompactLineScanner(body, lines.getOffset(), lines.getLength()).scanAction(defaultIndex);
    if (compact != null) {
      compact.sourceFilter = defaultSourceFilter;
      return compact;
    }
    try {
      return JsonCursor.parse(body, lines.getOffset(), lines.getLength(), this::readAction);
    } catch (KavraException e) {
      throw ILLEGAL_ARGUMENT.createException(
          "Malformed action/metadata line [%d], %s", lines.getLineNumber(), e.getMessage());
    }
  }

  private WriteBuilder readAction(JsonCursor cursor) {
    String actionName = cursor.firstField();
    if (actionName == null) {
      throw JsonCursor.createError("expected FIELD_NAME but found [END_OBJECT]");
    }
    WriteKind kind =
        switch (actionName) {
          case "index" -> WriteKind.INDEX;
          case "create" -> WriteKind.CREATE;
          case "update" -> WriteKind.UPDATE;
          case "delete" -> WriteKind.DELETE;
          default ->
              throw JsonCursor.createError(
                  "expected one of [create, delete, index, update] but found [%s]", actionName);
        };
    WriteBuilder write = new WriteBuilder(kind, defaultIndex);
    write.sourceFilter = defaultSourceFilter;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!cursor.isNull()) {
        readMetadata(cursor, key, write);
      }
    }
    if (cursor.nextField() != null) {
      throw JsonCursor.createError("expected one action but found several");
    }
    if (write.index.isEmpty()) {
      throw JsonCursor.createError("[_index] is missing");
    }
    return write;
  }

  private static void readMetadata(JsonCursor cursor, String key, WriteBuilder write) {
    switch (key) {
      case "_index" -> write.index = cursor.readUncheckedString();
      case "_id" -> write.id = cursor.readUncheckedString();
      case "if_seq_no" -> write.ifSeqNo = cursor.readLong();
      case "if_primary_term" -> write.ifPrimaryTerm = cursor.readLong();
      case "version" -> write.version = cursor.readLong();
      case "version_type" -> write.versionType = cursor.readString();
      case "op_type" -> {
        if (cursor.readChoice("index", "create") && write.kind == WriteKind.INDEX) {
          write.kind = WriteKind.CREATE;
        }
      }
      // An update is one log entry, so it has no conflict to retry.
      case "retry_on_conflict" -> cursor.readInt(0, Integer.MAX_VALUE);
      case Parameters.ROUTING -> cursor.readUncheckedString();
      case "_source" -> write.sourceFilter = SourceFilter.read(cursor);
      case "require_alias" -> cursor.readConstant("false");
      default -> throw JsonCursor.rejectField(write.kind.getActionName(), key);
    }
  }
}
