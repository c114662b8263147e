package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the trees that XGBoost's {@code get_dump} writes as JSON. A dump has no {@code base_score}.
 */
final class XgboostDumpParser {
  private final JsonCursor cursor;
  private final FeatureSet set;
  private final List<DecisionTree> trees = new ArrayList<>();

  /** Those of the current tree, parents first. */
  private final List<Node> nodes = new ArrayList<>();

  private int nodeCount;

  private static final class Node {
    final Map<Long, Integer> childIndexesById = new HashMap<>(0);
    @Nullable Long id;
    @Nullable Long yesId;
    @Nullable Long noId;
    @Nullable Long missingId;
    @Nullable Integer feature;
    @Nullable Float threshold;
    @Nullable Float output;
  }

  private XgboostDumpParser(JsonCursor cursor, FeatureSet set) {
    this.cursor = cursor;
    this.set = set;
  }

  /** Reads an array of trees, or an object that has them as {@code splits}. */
  static TreeEnsemble readModel(JsonCursor cursor, FeatureSet set) {
    XgboostDumpParser parser = new XgboostDumpParser(cursor, set);
    TreeEnsemble.Objective objective = TreeEnsemble.Objective.IDENTITY;
    boolean readsMissingAsZero = false;
    if (cursor.isArray()) {
      cursor.visitList(parser::readTree);
    } else {
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        switch (key) {
          case "splits" -> cursor.visitList(parser::readTree);
          case "objective" -> objective = TreeEnsemble.Objective.parse(cursor.readString());
          case "missing_as_zero" -> readsMissingAsZero = cursor.readBoolean();
          default -> throw rejectField("model/xgboost+json", key);
        }
      }
    }
    return new TreeEnsemble(
        parser.trees, set.features().size(), objective, /* baseMargin= */ 0, readsMissingAsZero);
  }

  private void readTree() {
    nodes.clear();
    readNode();
    int length = nodes.size();
    DecisionTree tree =
        new DecisionTree(
            new int[length],
            new int[length],
            new int[length],
            new float[length],
            new boolean[length]);
    for (int i = 0; i < length; i++) {
      Node node = nodes.get(i);
      if (node.output != null) {
        tree.leftChildren()[i] = -1;
        tree.values()[i] = node.output;
        continue;
      }
      tree.features()[i] = require(node.feature, "node", "split");
      tree.values()[i] = require(node.threshold, "node", "split_condition");
      tree.leftChildren()[i] = getChild(node, node.yesId, "yes");
      tree.rightChildren()[i] = getChild(node, node.noId, "no");
      tree.defaultsLeft()[i] =
          node.missingId != null
              && getChild(node, node.missingId, "missing") == tree.leftChildren()[i];
    }
    trees.add(tree);
  }

  private int getChild(Node node, @Nullable Long id, String key) {
    Integer index = node.childIndexesById.get(require(id, "node", key));
    if (index == null || node.childIndexesById.size() != 2) {
      throw createError(
          "node [%s] of tree [%d] must have two [children], one of which is its [%s], got [%s]",
          node.id, trees.size(), key, id);
    }
    return index;
  }

  /** The limit on the nesting of JSON bounds the recursion. */
  private void readNode() {
    DecisionTree.checkSize(trees.size() + 1, ++nodeCount);
    Node node = new Node();
    nodes.add(node);
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "nodeid" -> node.id = cursor.readLong();
        case "yes" -> node.yesId = cursor.readLong();
        case "no" -> node.noId = cursor.readLong();
        case "missing" -> node.missingId = cursor.readLong();
        case "split" -> node.feature = set.getIndex(cursor.readString());
        case "split_condition" -> node.threshold = cursor.readFloat();
        case "leaf" -> node.output = cursor.readFloat();
        case "children" ->
            cursor.visitList(
                () -> {
                  int index = nodes.size();
                  readNode();
                  node.childIndexesById.put(require(nodes.get(index).id, "node", "nodeid"), index);
                });
        case "depth", "gain", "cover" -> cursor.skipValue();
        default -> throw rejectField("node", key);
      }
    }
  }
}
