package com.kavra.search.engine.search.script;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.postings.TermOrdinals;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptField;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.SearchScript;
import com.kavra.search.model.script.SimdEvaluator;
import com.kavra.search.scheduler.CurrentTask;
import java.util.List;
import java.util.function.Supplier;

/** A search script with the fields of one leaf. Not thread-safe. */
public final class LeafScript {
  private final SearchScript script;
  private final List<ScriptField> fields;
  private final SimdEvaluator evaluator;
  private final double[] results;

  /** Loads the fields of {@code script}, which may suspend {@code context}. */
  public LeafScript(SearchScript script, LeafContext context) {
    this.script = script;
    fields = script.getFields().stream().map(field -> openField(field, context)).toList();
    TaskBuffers buffers = TaskBuffers.getForTask(context);
    evaluator = buffers.getEvaluator(script);
    results = buffers.getResults();
  }

  /** Compiles {@code request} for an index, or throws a 400. */
  public static SearchScript compileScript(
      ScriptRequest request, Mapping mapping, FeatureVersion version) {
    SearchScript script = new SearchScript(request, mapping, version, CurrentTask::pollPreemption);
    CurrentTask.reserveMemory(script.estimateMemoryBytes());
    return script;
  }

  static ScriptField openField(FieldMapping field, LeafContext context) {
    return field.hasColumn()
        ? new ColumnScriptField(field, context.getLeaf().getColumn(field.name()))
        : new KeywordScriptField(TermOrdinals.loadTermIds(context, field.name()));
  }

  /**
   * Returns the results for {@code documents}, with NaN where {@link #interpretNumber} must be
   * called. The array is valid until the task's next call.
   */
  public double[] evaluateBatch(int[] documents, int count, float[] scores) {
    evaluator.evaluateBatch(fields, documents, count, scores, results);
    return results;
  }

  /** Returns the result for one document, or throws a 400. */
  public double interpretNumber(int document, float score) {
    CurrentTask.pollPreemption();
    return script.interpretNumber(fields, document, score);
  }

  /** See {@link SearchScript#interpretValues}. */
  public List<?> interpretValues(int document, Supplier<byte[]> source) {
    CurrentTask.pollPreemption();
    return script.interpretValues(fields, document, source);
  }

  /** Returns the text of the result for one document, or throws a 400. */
  public String interpretString(int document, float score) {
    CurrentTask.pollPreemption();
    return script.interpretString(fields, document, score);
  }
}
