package com.kavra.search.server.rest.document;

import static com.kavra.search.model.ErrorType.ILLEGAL_ARGUMENT;
import static com.kavra.search.model.ErrorType.VALIDATION;

import com.kavra.search.cluster.write.DecodedText;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestStrings;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects one write from a URL or a bulk action line, and then from its body. */
final class WriteBuilder {
  /** The internal version with which the Java high-level client states no condition. */
  static final long ANY_VERSION = -3;

  /** The internal version with which it requires that the document is absent. */
  private static final long ABSENT_VERSION = -4;

  WriteKind kind;
  String index;
  @Nullable String id;
  @Nullable Long ifSeqNo;
  @Nullable Long ifPrimaryTerm;
  @Nullable Long version;
  @Nullable String versionType;

  /** Selects what an update returns of its document. */
  SourceFilter sourceFilter = SourceFilter.NONE;

  WriteBuilder(WriteKind kind, String index) {
    this.kind = kind;
    this.index = index;
  }

  /**
   * Returns the write whose body is a range of {@code bytes}, or fails with a 400. The write
   * coordinator validates the id and the document.
   */
  WriteRequest build(byte[] bytes, int offset, int length) {
    RequestStrings.checkSurrogates("_index", index);
    WriteAction action =
        switch (kind) {
          case INDEX -> new WriteAction.Index(copyRange(bytes, offset, length));
          case CREATE -> new WriteAction.Create(copyRange(bytes, offset, length));
          case UPDATE -> parseUpdate(bytes, offset, length);
          case DELETE -> new WriteAction.Delete();
        };
    WriteCondition condition = buildCondition();
    if (id == null && (kind == WriteKind.UPDATE || kind == WriteKind.DELETE)) {
      throw VALIDATION.createException("[%s] requires an [_id]", kind.getActionName());
    }
    if (id != null && id.isEmpty()) {
      throw ILLEGAL_ARGUMENT.createException("if _id is specified it must not be empty");
    }
    if (condition != WriteCondition.NONE) {
      checkCondition(action);
    }
    return new WriteRequest(index, id, action, condition);
  }

  private static byte[] copyRange(byte[] bytes, int offset, int length) {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
  }

  private WriteAction parseUpdate(byte[] bytes, int offset, int length) {
    byte[] patch = new CompactLineScanner(bytes, offset, length).scanPatch();
    if (patch != null) {
      return createUpdate(patch, null, /* detectNoop= */ true);
    }
    ScriptRequest script = new CompactLineScanner(bytes, offset, length).scanScript();
    return script != null
        ? createScriptedUpdate(script, null, /* isScriptedUpsert= */ false)
        : JsonCursor.parse(
            bytes, offset, length, cursor -> readUpdate(cursor, bytes, offset, length));
  }

  private WriteAction readUpdate(JsonCursor cursor, byte[] bytes, int offset, int length) {
    byte[] patch = null;
    byte[] upsert = null;
    ScriptRequest script = null;
    boolean isScriptedUpsert = false;
    boolean docAsUpsert = false;
    boolean detectNoop = true;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "doc" -> patch = cursor.readRawDocument();
        case "upsert" -> upsert = cursor.readRawDocument();
        case "doc_as_upsert" -> docAsUpsert = cursor.readBoolean();
        case "detect_noop" -> detectNoop = cursor.readBoolean();
        case "if_seq_no" -> ifSeqNo = cursor.readLong();
        case "if_primary_term" -> ifPrimaryTerm = cursor.readLong();
        case "script" -> script = DecodedText.readScript(cursor, bytes, offset, length);
        case "scripted_upsert" -> isScriptedUpsert = cursor.readBoolean();
        case "_source" -> sourceFilter = SourceFilter.read(cursor);
        default -> throw JsonCursor.rejectField("update", key);
      }
    }
    if (script != null) {
      if (patch != null || docAsUpsert) {
        throw VALIDATION.createException(
            "[script] cannot be combined with [doc] or [doc_as_upsert]");
      }
      return createScriptedUpdate(script, upsert, isScriptedUpsert);
    }
    if (patch == null) {
      throw VALIDATION.createException("[update] requires [doc] or [script]");
    }
    return createUpdate(patch, docAsUpsert ? patch : upsert, detectNoop);
  }

  private WriteAction createScriptedUpdate(
      ScriptRequest script, byte @Nullable [] upsert, boolean isScriptedUpsert) {
    return new WriteAction.ScriptedUpdate(
        UpdateScript.compileSource(script.source()),
        script.encodedParams(),
        upsert,
        isScriptedUpsert,
        sourceFilter.fetch());
  }

  private WriteAction createUpdate(byte[] patch, byte @Nullable [] upsert, boolean detectNoop) {
    return new WriteAction.Update(
        patch, upsert, detectNoop, /* defersLaterWrites= */ false, sourceFilter.fetch());
  }

  private WriteCondition buildCondition() {
    boolean hasVersionType = versionType != null && !versionType.equals("internal");
    if (!hasVersionType
        && version != null
        && (version == ANY_VERSION || (version == ABSENT_VERSION && kind == WriteKind.CREATE))) {
      version = null;
    }
    if (ifSeqNo != null || ifPrimaryTerm != null) {
      if (ifSeqNo == null || ifSeqNo < 0 || ifPrimaryTerm == null || ifPrimaryTerm < 1) {
        throw VALIDATION.createException(
            "[if_seq_no] must be at least 0 and [if_primary_term] at least 1, got [%s] and [%s]",
            ifSeqNo, ifPrimaryTerm);
      }
      if (version != null || hasVersionType) {
        throw VALIDATION.createException("[if_seq_no] cannot be combined with [version]");
      }
      return new WriteCondition.IfSeqNo(ifSeqNo, ifPrimaryTerm);
    }
    if (!hasVersionType) {
      if (version != null) {
        throw VALIDATION.createException(
            "[version] requires [version_type] external or external_gte; for optimistic"
                + " concurrency control use [if_seq_no] and [if_primary_term]");
      }
      return WriteCondition.NONE;
    }
    boolean allowEqual = "external_gte".equals(versionType);
    if (!allowEqual && !"external".equals(versionType) && !"external_gt".equals(versionType)) {
      throw VALIDATION.createException(
          "[version_type] must be internal, external or external_gte, got [%s]", versionType);
    }
    if (version == null || version < 0) {
      throw VALIDATION.createException(
          "[version_type] %s requires a [version] of at least 0, got [%s]", versionType, version);
    }
    return new WriteCondition.ExternalVersion(version, allowEqual);
  }

  private void checkCondition(WriteAction action) {
    String parameter = version == null ? "if_seq_no" : "version";
    if (id == null) {
      throw VALIDATION.createException("[%s] requires an [_id]", parameter);
    }
    if (kind == WriteKind.CREATE && version != null) {
      throw VALIDATION.createException(
          "Validation Failed: 1: create operations only support internal versioning. use index instead;");
    }
    if (kind == WriteKind.CREATE || (kind == WriteKind.UPDATE && version != null)) {
      throw VALIDATION.createException(
          "%s operations do not support [%s], use index instead", kind.getActionName(), parameter);
    }
    if ((action instanceof WriteAction.Update update && update.upsert() != null)
        || (action instanceof WriteAction.ScriptedUpdate script && script.upsert() != null)) {
      throw VALIDATION.createException("[if_seq_no] cannot be combined with an upsert");
    }
  }
}
