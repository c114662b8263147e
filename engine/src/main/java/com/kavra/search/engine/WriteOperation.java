package com.kavra.search.engine;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.source.LiteralFormats;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import java.util.ArrayList;
import java.util.List;

/**
 * One write as the log stores it.
 *
 * @param columnValues the whole content of an update's patch, if it changes only columns, so that
 *     replicas need not parse it; otherwise empty
 */
public record WriteOperation(
    String id, WriteAction action, WriteCondition condition, List<ColumnValue> columnValues) {
  public static final Codec<WriteOperation> CODEC = new WriteOperationCodec();

  /** Returns an operation that takes the general path, which is right for any action. */
  public static WriteOperation create(String id, WriteAction action, WriteCondition condition) {
    return new WriteOperation(id, action, condition, List.of());
  }

  /**
   * Returns an update that is applied in place if it changes only columns.
   *
   * @param parsedPatch the update's patch, parsed under the schema that the shard will have
   */
  public static WriteOperation createUpdate(
      String id, WriteAction.Update update, WriteCondition condition, ParsedDocument parsedPatch) {
    return new WriteOperation(id, update, condition, extractColumnValues(parsedPatch));
  }

  /**
   * Returns whether this operation normally needs no room in the write buffer. It still does if the
   * document lacks one of the fields, or holds it in an array.
   */
  public boolean isColumnUpdate() {
    return !columnValues.isEmpty()
        && action instanceof WriteAction.Update update
        && update.upsert() == null;
  }

  /**
   * Returns whether this operation is certain to read the source of its document, if that exists.
   */
  public boolean patchesSource() {
    return columnValues.isEmpty() && action instanceof WriteAction.Update;
  }

  /** Returns the whole content of {@code patch} if it changes only columns, else an empty list. */
  public static List<ColumnValue> extractColumnValues(ParsedDocument patch) {
    if (!patch.hasOnlyMappedScalars()) {
      return List.of();
    }
    List<ColumnValue> columnValues = new ArrayList<>(patch.values().size());
    for (FieldValue value : patch.values()) {
      if (!value.field().type().hasColumn()
          || !value.hasPlainPath()
          || value.field().parentName() != null
          || value.number() == NumericColumn.ABSENT) {
        return List.of();
      }
      int format = LiteralFormats.findFormat(value, patch.source());
      if (format == LiteralFormats.NOT_FOUND) {
        return List.of();
      }
      columnValues.add(new ColumnValue(value.field().ordinal(), value.number(), format));
    }
    return columnValues;
  }
}
