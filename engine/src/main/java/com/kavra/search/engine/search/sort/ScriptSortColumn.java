package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.script.LeafScript;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.script.SearchScript;
import com.kavra.search.model.search.SortKey;
import java.util.Arrays;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by the result of a script. Strings all have the same key, and are compared as values.
 *
 * @param failureKey the key of a document for which the script fails. Keys are also computed for
 *     documents that are not hits, so only reading the value throws. This is the lowest key of the
 *     page, whose values are always read.
 */
record ScriptSortColumn(SortKey.Script key, SearchScript script, long failureKey)
    implements SortColumn {
  static ScriptSortColumn compile(SortKey.Script key, QueryCompiler compiler) {
    return new ScriptSortColumn(
        key,
        LeafScript.compileScript(key.script(), compiler.getMapping(), compiler.getFeatureVersion()),
        Long.MIN_VALUE);
  }

  /** Returns this column for a page that follows {@code value}. */
  ScriptSortColumn withSearchAfter(SortValue value) {
    return new ScriptSortColumn(key, script, computeKeyBound(value));
  }

  @Override
  public SortColumn.Reader openReader(LeafContext context) {
    LeafScript leafScript = new LeafScript(script, context);
    return new SortColumn.Reader() {
      @Override
      public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
        if (!key.isNumeric()) {
          Arrays.fill(keys, 0, count, 0);
          return;
        }
        double[] results = leafScript.evaluateBatch(documents, count, scores);
        for (int i = 0; i < count; i++) {
          keys[i] =
              Double.isNaN(results[i])
                  ? interpretKey(leafScript, documents[i], scores[i])
                  : encodeNumber(results[i]);
        }
      }

      @Override
      public SortValue getValue(int document, float score) {
        return key.isNumeric()
            ? new SortValue.OfDouble(leafScript.interpretNumber(document, score))
            : new SortValue.OfString(leafScript.interpretString(document, score));
      }

      @Override
      public long encodeValue(SortValue value) {
        return computeKeyBound(value);
      }
    };
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected a result of the script");
    return key.isNumeric()
        ? new SortValue.OfDouble(Double.parseDouble(value.asText()))
        : new SortValue.OfString(value.asText());
  }

  @Override
  public boolean hasExactKeys() {
    return key.isNumeric();
  }

  @Override
  public long computeKeyBound(SortValue value) {
    return key.isNumeric() ? encodeNumber(value.toDouble()) : 0;
  }

  private long interpretKey(LeafScript leafScript, int document, float score) {
    try {
      return encodeNumber(leafScript.interpretNumber(document, score));
    } catch (KavraException e) {
      if (e.getType() != ErrorType.ILLEGAL_ARGUMENT) {
        throw e;
      }
      return failureKey;
    }
  }

  private long encodeNumber(double value) {
    return NumericUtils.doubleToSortableLong(value) ^ (key.descending() ? -1 : 0);
  }
}
