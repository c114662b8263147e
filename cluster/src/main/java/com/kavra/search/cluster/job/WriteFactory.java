package com.kavra.search.cluster.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.document.ParsedSize;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.script.WorkMeter;
import com.kavra.search.scheduler.memory.HeapReservation;
import com.kavra.search.scheduler.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** Turns a matching document into the write of a by-query job. */
interface WriteFactory {
  /** A script's strings have two bytes a character, and its result is built and then encoded. */
  int SCRIPT_COPY_COUNT = 5;

  /**
   * Returns null if a script skips {@code document}, and throws a 400 if it fails on it.
   *
   * @param account is charged for a source that a script has created
   */
  JobWriter.@Nullable Write createWrite(FetchedDocument document, MemoryAccount account);

  static WriteFactory forAction(JobAction action) {
    return switch (action) {
      case JobAction.Update(ScriptRequest script) ->
          forUnchangedDocument(
              script == null
                  ? new WriteAction.Update("{}".getBytes(UTF_8), null, /* detectNoop= */ false)
                  : new WriteAction.ScriptedUpdate(
                      UpdateScript.compileJobSource(script.source()),
                      script.encodedParams(),
                      null,
                      /* isScriptedUpsert= */ false,
                      /* returnsSource= */ false));
      case JobAction.Delete _ -> forUnchangedDocument(new WriteAction.Delete());
      case JobAction.Copy copy -> (document, account) -> createCopy(copy, document, account);
      case JobAction.Replace _ -> throw new IllegalArgumentException("a live reindex has no query");
    };
  }

  private static WriteFactory forUnchangedDocument(WriteAction action) {
    return (document, _) ->
        new JobWriter.Write(
            document.id(),
            action,
            new WriteCondition.IfSeqNo(document.seqNo(), WriteCondition.PRIMARY_TERM));
  }

  private static JobWriter.@Nullable Write createCopy(
      JobAction.Copy copy, FetchedDocument document, MemoryAccount account) {
    WriteCondition condition =
        switch (copy.mode()) {
          case ALWAYS, NEVER -> WriteCondition.NONE;
          case IF_VERSION_HIGHER, IF_VERSION_NOT_LOWER ->
              new WriteCondition.ExternalVersion(
                  document.version(), copy.mode() == JobAction.CopyMode.IF_VERSION_NOT_LOWER);
        };
    byte[] source = requireNonNull(document.source());
    ScriptRequest script = copy.script();
    if (script != null) {
      long inputBytes = (long) source.length + script.encodedParams().length;
      WorkMeter meter = new WorkMeter(inputBytes);
      try (var _ =
          HeapReservation.reserveBytes(
              ParsedSize.forMapping(Mapping.EMPTY).estimateBytes(source)
                  + SCRIPT_COPY_COUNT * inputBytes)) {
        UpdateScript.Result result =
            UpdateScript.decodeProgram(UpdateScript.compileJobSource(script.source()))
                .execute(
                    ScriptJson.parseObject(source),
                    document.id(),
                    document.version(),
                    script.encodedParams(),
                    meter);
        if (result.effect() != UpdateScript.Effect.WRITE) {
          return result.effect() == UpdateScript.Effect.NOOP
              ? null
              : new JobWriter.Write(document.id(), new WriteAction.Delete(), condition);
        }
        source = ScriptJson.encodeObject(result.source(), meter);
      }
      account.reserve(source.length);
    }
    return new JobWriter.Write(
        document.id(),
        copy.mode() == JobAction.CopyMode.NEVER
            ? new WriteAction.Create(source)
            : new WriteAction.Index(source),
        condition);
  }
}
