package com.kavra.search.engine.search.script;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.script.SearchScript;
import com.kavra.search.model.script.SimdEvaluator;
import com.kavra.search.scheduler.CurrentTask;
import java.util.HashMap;
import java.util.Map;

/**
 * The arrays with which one task evaluates functions, shared by its leaves. Confined to the task.
 */
final class TaskBuffers {
  private final double[] results = new double[Scratch.BATCH_SIZE];
  private final Map<SearchScript, SimdEvaluator> evaluators = new HashMap<>();

  static TaskBuffers getForTask(LeafContext context) {
    return context.getTaskValue(TaskBuffers.class, TaskBuffers::new);
  }

  double[] getResults() {
    return results;
  }

  SimdEvaluator getEvaluator(SearchScript script) {
    return evaluators.computeIfAbsent(
        script,
        _ -> {
          CurrentTask.reserveMemory(SimdEvaluator.estimateMemoryBytes(script));
          return new SimdEvaluator(script, CurrentTask::pollPreemption);
        });
  }
}
