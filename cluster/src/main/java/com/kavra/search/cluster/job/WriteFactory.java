package com.kavra.search.cluster.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.script.WorkMeter;
import org.jspecify.annotations.Nullable;

/** Turns a matching document into the write of a by-query job. */
interface WriteFactory {
  /** Returns null if a script skips {@code document}, and throws a 400 if it fails on it. */
  JobWriter.@Nullable Write createWrite(FetchedDocument document);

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
      case JobAction.Copy copy -> document -> createCopy(copy, document);
      case JobAction.Replace _ -> throw new IllegalArgumentException("a live reindex has no query");
    };
  }

  private static WriteFactory forUnchangedDocument(WriteAction action) {
    return document ->
        new JobWriter.Write(
            document.id(),
            action,
            new WriteCondition.IfSeqNo(document.seqNo(), WriteCondition.PRIMARY_TERM));
  }

  private static JobWriter.@Nullable Write createCopy(
      JobAction.Copy copy, FetchedDocument document) {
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
      WorkMeter meter = new WorkMeter((long) source.length + script.encodedParams().length);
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
    return new JobWriter.Write(
        document.id(),
        copy.mode() == JobAction.CopyMode.NEVER
            ? new WriteAction.Create(source)
            : new WriteAction.Index(source),
        condition);
  }
}
