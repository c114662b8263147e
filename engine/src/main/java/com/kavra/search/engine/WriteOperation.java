package com.kavra.search.engine;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.source.LiteralFormats;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.script.UpdateScript;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write as the log stores it.
 *
 * @param columnValues the whole content of an update's patch, if it changes only columns, so that
 *     replicas need not parse it; otherwise empty. For a script that accesses only columns, the
 *     ordinal for each of its source paths, without a value.
 */
public record WriteOperation(
    String id, WriteAction action, WriteCondition condition, List<ColumnValue> columnValues) {
  public static final Codec<WriteOperation> CODEC = new WriteOperationCodec();

  /** An execution on columns reserves no memory. */
  private static final int MAX_COLUMN_SCRIPT_PARAMS_BYTES = 16 << 10;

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

  /** Returns an update that executes on the columns alone if its script accesses nothing else. */
  public static WriteOperation createScriptedUpdate(
      String id, WriteAction.ScriptedUpdate update, WriteCondition condition, Mapping mapping) {
    List<ColumnValue> columns = new ArrayList<>();
    for (List<String> path : UpdateScript.decodeProgram(update.program()).getSourcePaths()) {
      FieldMapping field = findColumnField(mapping, path);
      if (field == null || update.params().length > MAX_COLUMN_SCRIPT_PARAMS_BYTES) {
        return create(id, update, condition);
      }
      columns.add(new ColumnValue(field.ordinal(), 0, 0));
    }
    return new WriteOperation(id, update, condition, columns);
  }

  private static @Nullable FieldMapping findColumnField(Mapping mapping, List<String> path) {
    String name = "";
    for (String key : path) {
      if (key.isEmpty() || key.indexOf('.') >= 0) {
        return null;
      }
      name = ObjectMapping.joinPath(name, key);
    }
    List<FieldMapping> fields = mapping.findFieldsAt(name);
    return fields.size() == 1 && fields.getFirst().type().isNumeric() ? fields.getFirst() : null;
  }

  /**
   * Returns whether this operation normally needs no room in the write buffer. It still does if the
   * document lacks one of the fields, or holds it in an array.
   */
  public boolean isColumnUpdate() {
    return !columnValues.isEmpty()
        && switch (action) {
          case WriteAction.Update update -> update.upsert() == null;
          case WriteAction.ScriptedUpdate update -> update.upsert() == null;
          default -> false;
        };
  }

  /**
   * Returns whether this operation is certain to read the source of its document, if that exists.
   */
  public boolean patchesSource() {
    return columnValues.isEmpty()
        && (action instanceof WriteAction.Update || action instanceof WriteAction.ScriptedUpdate);
  }

  /** Returns the whole content of {@code patch} if it changes only columns, else an empty list. */
  public static List<ColumnValue> extractColumnValues(ParsedDocument patch) {
    if (!patch.hasOnlyMappedScalars()) {
      return List.of();
    }
    List<ColumnValue> columnValues = new ArrayList<>(patch.values().size());
    for (FieldValue value : patch.values()) {
      if (!value.field().hasColumn()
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
