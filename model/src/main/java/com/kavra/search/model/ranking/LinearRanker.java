package com.kavra.search.model.ranking;

import com.kavra.search.model.codec.JsonCursor;

/** A weighted sum of the features. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record LinearRanker(float[] weights) implements Ranker {
  /** Reads an object of weights by feature name. */
  static LinearRanker read(JsonCursor cursor, FeatureSet set) {
    float[] weights = new float[set.features().size()];
    for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
      weights[set.getIndex(name)] = cursor.readFloat();
    }
    return new LinearRanker(weights);
  }

  @Override
  public float[] predictScores(float[][] columns, int count, Runnable preemptionPoll) {
    float[] scores = new float[count];
    for (int feature = 0; feature < weights.length; feature++) {
      preemptionPoll.run();
      for (int i = 0; i < count; i++) {
        scores[i] += weights[feature] * columns[feature][i];
      }
    }
    return scores;
  }

  @Override
  public boolean readsMissingAsZero() {
    return true;
  }

  @Override
  public long estimateMemoryBytes() {
    return (long) Float.BYTES * weights.length;
  }
}
