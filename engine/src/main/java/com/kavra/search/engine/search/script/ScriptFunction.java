package com.kavra.search.engine.search.script;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.script.SearchScript;

/** The {@code script_score} function. */
public record ScriptFunction(SearchScript script) implements ComputedFunction {
  @Override
  public Evaluator openLeaf(LeafContext context) {
    LeafScript leafScript = new LeafScript(script, context);
    return new Evaluator() {
      @Override
      public double[] computeResults(int[] documents, int count, float[] scores) {
        double[] results = leafScript.evaluateBatch(documents, count, scores);
        for (int i = 0; i < count; i++) {
          if (!(results[i] >= 0)) {
            results[i] = checkScore(leafScript.interpretNumber(documents[i], scores[i]));
          }
        }
        return results;
      }

      @Override
      public double getMaxResult() {
        return Double.POSITIVE_INFINITY;
      }
    };
  }

  @Override
  public boolean readsScore() {
    return script.readsScore();
  }

  private static double checkScore(double score) {
    if (!(score >= 0)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[script_score] must produce a score of at least 0, got [%s]", score);
    }
    return score;
  }
}
