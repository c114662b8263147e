package com.kavra.search.cluster.write;

import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks writes against a mapping and encodes them for the log. Thread-safe. */
final class WriteValidator {

  private static final Logger LOG = LoggerFactory.getLogger(WriteValidator.class);

  private final DocumentIdGenerator idGenerator;

  WriteValidator(DocumentIdGenerator idGenerator) {
    this.idGenerator = idGenerator;
  }

  /**
   * Gives each write that has no outcome a validated form or a failure. Stops at the first write
   * that needs a new index or new fields, and then returns false.
   */
  boolean validateUntilSchemaChange(List<PendingWrite> writes, ClusterMap map) {
    BinaryWriter buffer = new BinaryWriter();
    for (PendingWrite write : writes) {
      try {
        if (write.outcome == null && !validateWrite(write, map, buffer)) {
          return false;
        }
      } catch (KavraException e) {
        write.setFailure(e);
      } catch (RuntimeException e) {
        LOG.error("Validation of a write failed unexpectedly", e);
        write.setFailure(KavraException.from(e));
      }
    }
    return true;
  }

  /** Returns the context in which the new fields of {@code writes} get their types. */
  static InferenceContext scanWrites(Mapping mapping, List<PendingWrite> writes, int fieldLimit) {
    InferenceContext inference = new InferenceContext(fieldLimit);
    for (PendingWrite write : writes) {
      listDocuments(write.request).forEach(json -> inference.scanDocument(mapping, json));
    }
    return inference;
  }

  /** Returns {@code mapping} with the fields that {@code request} adds, or throws a 400. */
  static Mapping extendMapping(Mapping mapping, WriteRequest request, InferenceContext inference) {
    if (request.id() != null) {
      DocumentIds.validate(request.id());
    }
    Mapping extended = mapping;
    for (byte[] json : listDocuments(request)) {
      extended = inference.extendMapping(extended, json);
    }
    return extended;
  }

  private static List<byte[]> listDocuments(WriteRequest request) {
    return switch (request.action()) {
      case WriteAction.Index index -> List.of(index.source());
      case WriteAction.Create create -> List.of(create.source());
      case WriteAction.Update update ->
          update.upsert() == null
              ? List.of(update.patch())
              : List.of(update.upsert(), update.patch());
      case WriteAction.Delete _ -> List.of();
    };
  }

  private boolean validateWrite(PendingWrite write, ClusterMap map, BinaryWriter buffer) {
    WriteRequest request = write.request;
    IndexMetadata index = map.getNameResolver().findSingleIndex(request.index());
    if (index == null) {
      return false;
    }
    if (index.settings().isWriteBlocked()) {
      throw ErrorType.INDEX_BLOCKED.createException(
          "index [%s] blocked by: [FORBIDDEN/8/index write (api)];", index.name());
    }
    String id = request.id() != null ? request.id() : idGenerator.generateId();
    DocumentIds.validate(id);
    WriteOperation operation = createOperation(id, request, index);
    if (operation == null) {
      return false;
    }
    buffer.clear();
    WriteOperation.CODEC.write(buffer, operation);
    if (buffer.getSize() > WriteBudget.MAX_DOCUMENT_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "a document must be at most %d bytes, got %d",
          WriteBudget.MAX_DOCUMENT_BYTES, buffer.getSize());
    }
    write.validated =
        new PendingWrite.Validated(
            index, id, index.computeSlot(id), operation.isColumnUpdate(), buffer.toByteArray());
    return true;
  }

  /** Returns null if the mapping lacks a field of the request. */
  private static @Nullable WriteOperation createOperation(
      String id, WriteRequest request, IndexMetadata index) {
    WriteAction action = request.action();
    if (action instanceof WriteAction.Update update) {
      ParsedDocument patch = parseDocument(index, update.patch());
      return patch.dynamicUpdate() == null && isFullyMapped(index, update.upsert())
          ? WriteOperation.createUpdate(id, update, request.condition(), patch)
          : null;
    }
    byte[] source =
        switch (action) {
          case WriteAction.Index replacement -> replacement.source();
          case WriteAction.Create create -> create.source();
          case WriteAction.Update _, WriteAction.Delete _ -> null;
        };
    return isFullyMapped(index, source)
        ? WriteOperation.create(id, action, request.condition())
        : null;
  }

  private static ParsedDocument parseDocument(IndexMetadata index, byte[] json) {
    ParsedDocument parsed = DocumentParser.parse(index.schema().mapping(), json);
    int elementCount = parsed.nestedElementCount();
    if (elementCount > 0
        && elementCount > index.settings().getValue(IndexSetting.NESTED_OBJECTS_LIMIT)) {
      throw ErrorType.MAPPER_PARSING.createException(
          "The number of nested documents has exceeded the allowed limit of [%d]. This limit can be set by changing the [%s] index level setting.",
          index.settings().getValue(IndexSetting.NESTED_OBJECTS_LIMIT),
          IndexSetting.NESTED_OBJECTS_LIMIT.getKey());
    }
    return parsed;
  }

  private static boolean isFullyMapped(IndexMetadata index, byte @Nullable [] json) {
    return json == null || parseDocument(index, json).dynamicUpdate() == null;
  }
}
