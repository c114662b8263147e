package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sum of trees. It adds floats in XGBoost's order, so that the sums have the same bits. */
final class TreeEnsemble implements Ranker {
  private static final long BYTES_PER_NODE = 17;

  private final Objective objective;
  private final float baseMargin;
  private final boolean readsMissingAsZero;
  private final SplitTable table;
  private final List<Member> members = new ArrayList<>();

  /** One tree, in the one form that is evaluated. */
  private record Member(@Nullable ShallowTree shallow, @Nullable DecisionTree deep) {}

  /** How the sum of the trees becomes a prediction. */
  enum Objective {
    IDENTITY,
    LOGISTIC;

    /** Returns the transformation of XGBoost's objective {@code name}, or throws a 400. */
    static Objective parse(String name) {
      return switch (name) {
        case "rank:ndcg",
            "rank:pairwise",
            "rank:map",
            "reg:squarederror",
            "reg:linear",
            "binary:logitraw" ->
            IDENTITY;
        case "binary:logistic", "reg:logistic" -> LOGISTIC;
        default ->
            throw createError(
                "[objective] must be one of rank:ndcg, rank:pairwise, rank:map, reg:squarederror, reg:linear, reg:logistic, binary:logistic and binary:logitraw, got [%.100s]",
                name);
      };
    }
  }

  /** Compiles {@code trees}, or throws a 400 that names a malformed one. */
  TreeEnsemble(
      List<DecisionTree> trees,
      int featureCount,
      Objective objective,
      float baseMargin,
      boolean readsMissingAsZero) {
    if (trees.isEmpty()) {
      throw createError("an XGBoost model must have at least one tree");
    }
    this.objective = objective;
    this.baseMargin = baseMargin;
    this.readsMissingAsZero = readsMissingAsZero;
    int[] depths =
        IntStream.range(0, trees.size())
            .map(i -> trees.get(i).measureDepth(i, featureCount))
            .toArray();
    table =
        new SplitTable(
            IntStream.range(0, depths.length)
                .filter(i -> depths[i] <= ShallowTree.MAX_DEPTH)
                .mapToObj(trees::get)
                .toList(),
            featureCount);
    for (int i = 0; i < depths.length; i++) {
      members.add(
          depths[i] <= ShallowTree.MAX_DEPTH
              ? new Member(new ShallowTree(trees.get(i), depths[i], table), null)
              : new Member(null, trees.get(i)));
    }
  }

  @Override
  public float[] predictScores(float[][] columns, int count, Runnable preemptionPoll) {
    float[] scores = new float[count];
    Arrays.fill(scores, baseMargin);
    long[] rows = new long[table.getTotalWordCount()];
    ShallowTree.Buffers buffers = new ShallowTree.Buffers();
    for (int start = 0; start < count; start += SplitTable.BLOCK_SIZE) {
      int blockCount = Math.min(SplitTable.BLOCK_SIZE, count - start);
      table.computeRows(columns, start, blockCount, rows);
      for (Member member : members) {
        preemptionPoll.run();
        if (member.shallow != null) {
          member.shallow.addOutputs(rows, buffers, scores, start, blockCount);
        } else {
          addOutputs(requireNonNull(member.deep), columns, scores, start, start + blockCount);
        }
      }
    }
    for (int i = 0; objective == Objective.LOGISTIC && i < count; i++) {
      scores[i] = 1 / (1 + (float) StrictMath.exp(-scores[i]));
    }
    return scores;
  }

  private static void addOutputs(
      DecisionTree tree, float[][] columns, float[] scores, int start, int end) {
    for (int i = start; i < end; i++) {
      scores[i] += tree.computeOutput(columns, i);
    }
  }

  @Override
  public boolean readsMissingAsZero() {
    return readsMissingAsZero;
  }

  @Override
  public long estimateMemoryBytes() {
    // The table has at most two ints for each row.
    long byteCount = 2L * Integer.BYTES * table.getTotalWordCount() / SplitTable.WORD_COUNT;
    for (Member member : members) {
      byteCount +=
          member.shallow != null
              ? member.shallow.estimateMemoryBytes()
              : BYTES_PER_NODE * requireNonNull(member.deep).values().length;
    }
    return byteCount;
  }
}
