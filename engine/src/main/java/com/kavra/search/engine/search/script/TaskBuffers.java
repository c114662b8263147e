package com.kavra.search.engine.search.script;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.script.SearchScript;
import com.kavra.search.model.script.VectorEvaluator;
import com.kavra.search.scheduler.CurrentTask;
import java.util.HashMap;
import java.util.Map;

/**
 * The arrays with which one task evaluates functions, shared by its leaves. Confined to the task.
 */
final class TaskBuffers {
  private final double[] results = new double[Scratch.BATCH_SIZE];
  private final Map<SearchScript, VectorEvaluator> evaluators = new HashMap<>();

  static TaskBuffers getForTask(LeafContext context) {
    return context.getTaskValue(TaskBuffers.class, TaskBuffers::new);
  }

  double[] getResults() {
    return results;
  }

  VectorEvaluator getEvaluator(SearchScript script) {
    return evaluators.computeIfAbsent(
        script,
        _ -> {
          CurrentTask.reserveMemory(VectorEvaluator.estimateMemoryBytes(script));
          return new VectorEvaluator(script, CurrentTask::pollPreemption);
        });
  }
}
