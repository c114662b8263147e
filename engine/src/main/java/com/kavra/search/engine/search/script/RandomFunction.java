package com.kavra.search.engine.search.script;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.math.DoubleMath;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.DocumentFunction;
import com.kavra.search.model.script.ScriptField;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code random_score} function: a hash of the seed and of a document's id or value. It depends
 * on nothing else, so every replica and every release must compute the same.
 */
record RandomFunction(long seed, @Nullable FieldMapping field) implements ComputedFunction {
  /** With the precision of a float, no result is rounded up to 1. */
  private static final int RESULT_BIT_COUNT = 24;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  static RandomFunction compile(
      DocumentFunction.RandomScore function, IndexSchema schema, long nowMillis) {
    FieldMapping field =
        function.field() == null ? null : schema.mapping().findField(function.field());
    if (function.field() != null && (field == null || !field.hasDocValues())) {
      throw ErrorType.INVALID_QUERY.createException(
          "[random_score] needs a field with doc values, but [%s] is %s",
          function.field(), field == null ? "not mapped" : field.type());
    }
    return new RandomFunction(
        function.seed() == null ? nowMillis : DocumentIds.computeHash(function.seed()), field);
  }

  @Override
  public Evaluator openLeaf(LeafContext context) {
    Leaf leaf = context.getLeaf();
    ScriptField values = field == null ? null : LeafScript.openField(field, context);
    double[] results = TaskBuffers.getForTask(context).getResults();
    return new Evaluator() {
      @Override
      public double[] computeResults(int[] documents, int count, float[] scores) {
        if (values == null) {
          prefetchTieKeys(leaf, documents, count);
        }
        for (int i = 0; i < count; i++) {
          long key =
              values == null
                  ? leaf.getTieKey(documents[i])
                  : hashFirstValue(values.listValues(documents[i]));
          results[i] =
              (double) (HASHER.hashLongLongToLong(seed, key) >>> (Long.SIZE - RESULT_BIT_COUNT))
                  / (1 << RESULT_BIT_COUNT);
        }
        return results;
      }

      @Override
      public double getMaxResult() {
        return 1;
      }
    };
  }

  @Override
  public boolean readsScore() {
    return false;
  }

  private static void prefetchTieKeys(Leaf leaf, int[] documents, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += leaf.touchTieKey(documents[i]);
    }
    Prefetch.consume(sum);
  }

  private static long hashFirstValue(List<Object> values) {
    return values.isEmpty()
        ? Long.MIN_VALUE
        : switch (values.getFirst()) {
          case Long number -> number;
          // Widening a field from long to double must not change the hash.
          case Double number
              when DoubleMath.isMathematicalInteger(number) && Math.abs(number) < 0x1p63 ->
              number.longValue();
          case Double number -> Double.doubleToLongBits(number);
          case Instant date -> date.toEpochMilli();
          case Object value -> DocumentIds.computeHash(value.toString());
        };
  }
}
