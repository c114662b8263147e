package com.kavra.search.engine.search.script;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.DocumentFunction;
import com.kavra.search.model.script.ScriptRequest;

/** A {@link DocumentFunction}, resolved against a mapping. Immutable. */
public interface ComputedFunction {
  /** The function in one leaf. Not thread-safe. */
  interface Evaluator {
    /**
     * Returns the results for {@code documents}, whose query has {@code scores}, or throws a 400.
     * None is negative. The array is valid until the task's next call.
     */
    double[] computeResults(int[] documents, int count, float[] scores);

    /** Returns a bound of the results, or infinity if a document may fail the search. */
    double getMaxResult();
  }

  /** Resolves {@code function}, or throws a 400. */
  static ComputedFunction compile(DocumentFunction function, IndexSchema schema, long nowMillis) {
    return switch (function) {
      case DocumentFunction.ScriptScore(ScriptRequest script) ->
          new ScriptFunction(
              LeafScript.compileScript(script, schema.mapping(), schema.featureVersion()));
      case DocumentFunction.RandomScore random -> RandomFunction.compile(random, schema, nowMillis);
    };
  }

  /** Returns the evaluator for a leaf; see {@link LeafContext} for suspension. */
  Evaluator openLeaf(LeafContext context);

  boolean readsScore();
}
