package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptJsonWriter;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.script.WorkMeter;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the outcome of one logged script depends on.
 *
 * @param version that of the document, or null for an upsert
 * @param source the document, or null if {@code literals} has the values that the script can access
 * @param memoryBytes the entry's {@link WriteBudget#documentMemoryBytes}
 */
record ScriptExecution(
    byte[] program,
    byte[] params,
    String id,
    @Nullable Long version,
    byte @Nullable [] source,
    List<String> literals,
    FeatureVersion entryVersion,
    long memoryBytes)
    implements Serializable {
  /** A unit may be a character, which takes two bytes. */
  private static final long LOCAL_LIMIT_UNITS = Runtime.getRuntime().maxMemory() / 3 / 2;

  /** The result of an execution. Its units decide which later writes of the entry are deferred. */
  sealed interface Outcome extends Serializable {
    long usedUnits();
  }

  /** A new document. */
  record Written(long usedUnits, byte[] json) implements Outcome {}

  /** A result that can be neither indexed nor applied in place. It is counted, and not kept. */
  record Oversized(long usedUnits, long resultBytes) implements Outcome {}

  record Deleted(long usedUnits) implements Outcome {}

  record Unchanged(long usedUnits) implements Outcome {}

  record Failed(long usedUnits, ErrorType type, String reason) implements Outcome {}

  /**
   * Before version 5, a script's limit does not depend on the heap. One that needs more than a
   * third of this heap is executed by a {@link ScriptProcess}, with the same outcome.
   *
   * @param script the decoded {@code program}
   */
  Outcome computeOutcome(UpdateScript script) {
    try {
      return executeScript(
          script, entryVersion.isAtLeast(FeatureVersion.V5) ? Long.MAX_VALUE : LOCAL_LIMIT_UNITS);
    } catch (WorkMeter.LocalLimitException _) {
      return ScriptProcess.executeScript(this);
    }
  }

  /** Executes the script in this process, whatever its heap. */
  Outcome executeLocally() {
    return executeScript(UpdateScript.decodeProgram(program), Long.MAX_VALUE);
  }

  /** Throws a {@link WorkMeter.LocalLimitException} past {@code localLimitUnits}. */
  private Outcome executeScript(UpdateScript script, long localLimitUnits) {
    Map<String, @Nullable Object> document =
        source == null ? script.createPartialSource(literals) : ScriptJson.parseObject(source);
    long sourceBytes = source == null ? 0 : source.length;
    WorkMeter work = new WorkMeter(sourceBytes + params.length, entryVersion, memoryBytes);
    work.setLocalLimit(localLimitUnits);
    try {
      UpdateScript.Result result = script.execute(document, id, version, params, work);
      return switch (result.effect()) {
        case WRITE -> encodeResult(result.source(), work, sourceBytes);
        case DELETE -> new Deleted(work.getUsedUnits());
        case NOOP -> new Unchanged(work.getUsedUnits());
      };
    } catch (KavraException e) {
      return new Failed(work.getUsedUnits(), e.getType(), e.getMessage());
    }
  }

  private static Outcome encodeResult(
      Map<String, @Nullable Object> document, WorkMeter work, long sourceBytes) {
    int maxBytes =
        Math.toIntExact(
            Math.max(
                WriteBudget.MAX_DOCUMENT_BYTES, sourceBytes + BudgetMeter.MAX_SMALL_SOURCE_BYTES));
    ScriptJsonWriter writer = new ScriptJsonWriter(work, maxBytes);
    writer.writeObject(document);
    return writer.getByteCount() > maxBytes
        ? new Oversized(work.getUsedUnits(), writer.getByteCount())
        : new Written(work.getUsedUnits(), writer.toByteArray());
  }
}
