package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Floats;
import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON that XGBoost's {@code save_model} writes. It skips the members that do not change
 * a prediction.
 */
final class XgboostModelParser {
  private static final List<String> NODE_ARRAYS =
      List.of(
          "left_children", "right_children", "split_indices", "split_conditions", "default_left");

  private final JsonCursor cursor;
  private final FeatureSet set;
  private final List<DecisionTree> trees = new ArrayList<>();

  /** For each feature of the model, its index in the set; empty if they have no names. */
  private final List<Integer> featureIndexes = new ArrayList<>();

  private TreeEnsemble.@Nullable Objective objective;
  private @Nullable Float baseScore;
  private boolean readsMissingAsZero;
  private int nodeCount;

  private XgboostModelParser(JsonCursor cursor, FeatureSet set) {
    this.cursor = cursor;
    this.set = set;
  }

  static TreeEnsemble readModel(JsonCursor cursor, FeatureSet set) {
    XgboostModelParser parser = new XgboostModelParser(cursor, set);
    parser.readObject("");
    return parser.buildEnsemble();
  }

  private void readObject(String path) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      String member = path + key;
      switch (member) {
        case "learner",
            "learner.objective",
            "learner.learner_model_param",
            "learner.gradient_booster",
            "learner.gradient_booster.model" ->
            readObject(member + ".");
        case "missing_as_zero" -> readsMissingAsZero = cursor.readBoolean();
        case "learner.feature_names" -> cursor.visitList(this::readFeatureName);
        case "learner.objective.name" ->
            objective = TreeEnsemble.Objective.parse(cursor.readString());
        case "learner.gradient_booster.name" -> cursor.readConstant("gbtree");
        case "learner.gradient_booster.model.trees" -> cursor.visitList(this::readTree);
        case "learner.learner_model_param.base_score" -> baseScore = readBaseScore();
        case "learner.learner_model_param.num_class", "learner.learner_model_param.num_target" -> {
          if (cursor.readLong() > 1) {
            throw cursor.rejectValue("at most 1, since a hit has one score");
          }
        }
        default -> cursor.skipValue();
      }
    }
  }

  private void readFeatureName() {
    int index = set.getIndex(cursor.readString());
    if (featureIndexes.contains(index)) {
      throw cursor.rejectValue("distinct");
    }
    featureIndexes.add(index);
  }

  /** From XGBoost 3.1, the number is in brackets. */
  private float readBaseScore() {
    Float score = Floats.tryParse(CharMatcher.anyOf("[]").trimFrom(cursor.readString()));
    if (score == null || !Float.isFinite(score)) {
      throw cursor.rejectValue("one finite number");
    }
    return score;
  }

  private void readTree() {
    Map<String, double[]> arrays = new HashMap<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (NODE_ARRAYS.contains(key)) {
        arrays.put(key, readNumbers());
      } else if (key.equals("split_type")) {
        if (Arrays.stream(readNumbers()).anyMatch(type -> type != 0)) {
          throw createError(
              "tree [%d] has a categorical split, which is not supported", trees.size());
        }
      } else {
        cursor.skipValue();
      }
    }
    int length = require(arrays.get("left_children"), "trees", "left_children").length;
    List<double[]> columns =
        NODE_ARRAYS.stream().map(name -> require(arrays.get(name), "trees", name)).toList();
    if (columns.stream().anyMatch(column -> column.length != length)) {
      throw createError("%s of tree [%d] must have the same length", NODE_ARRAYS, trees.size());
    }
    DecisionTree tree =
        new DecisionTree(
            new int[length],
            new int[length],
            new int[length],
            new float[length],
            new boolean[length]);
    for (int node = 0; node < length; node++) {
      tree.leftChildren()[node] = (int) columns.get(0)[node];
      tree.rightChildren()[node] = (int) columns.get(1)[node];
      tree.features()[node] = (int) columns.get(2)[node];
      tree.values()[node] = (float) columns.get(3)[node];
      tree.defaultsLeft()[node] = columns.get(4)[node] != 0;
    }
    trees.add(tree);
    nodeCount += length;
    DecisionTree.checkSize(trees.size(), nodeCount);
  }

  /**
   * Every index of a node is exact as a float. Before XGBoost 1.6, {@code default_left} has
   * booleans.
   */
  private double[] readNumbers() {
    DoubleStream.Builder numbers = DoubleStream.builder();
    int[] count = {0};
    cursor.visitList(
        () -> {
          DecisionTree.checkSize(trees.size(), ++count[0]);
          numbers.add(
              cursor.getToken().isBoolean() ? (cursor.readBoolean() ? 1 : 0) : cursor.readFloat());
        });
    return numbers.build().toArray();
  }

  private TreeEnsemble buildEnsemble() {
    TreeEnsemble.Objective transformation =
        require(objective, "definition", "learner.objective.name");
    float margin = require(baseScore, "definition", "learner.learner_model_param.base_score");
    if (transformation == TreeEnsemble.Objective.LOGISTIC) {
      if (margin <= 0 || margin >= 1) {
        throw createError(
            "[base_score] of a logistic objective must be between 0 and 1, got [%s]", margin);
      }
      margin = (float) -StrictMath.log(1 / margin - 1);
    }
    for (int i = 0; !featureIndexes.isEmpty() && i < trees.size(); i++) {
      DecisionTree tree = trees.get(i);
      var _ = tree.measureDepth(i, featureIndexes.size());
      tree.visitSplits(
          0, node -> tree.features()[node] = featureIndexes.get(tree.features()[node]));
    }
    return new TreeEnsemble(
        trees, set.features().size(), transformation, margin, readsMissingAsZero);
  }
}
