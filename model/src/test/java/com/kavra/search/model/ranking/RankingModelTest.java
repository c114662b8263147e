package com.kavra.search.model.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Floats;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

final class RankingModelTest {
  private static final String LEAF = "{'nodeid':%d,'leaf':%s}";

  /**
   * {@code record.py} beside the fixture has trained the models, and recorded XGBoost's
   * predictions.
   */
  @Test
  void scoresEqualThePredictionsOfXgboost() throws IOException {
    JsonNode fixture =
        Json.MAPPER.readTree(
            new GZIPInputStream(
                RankingModelTest.class.getResourceAsStream("/ranking/xgboost.json.gz")));
    int count = fixture.at("/columns/0").size();
    assertThat(fixture.get("cases")).hasSizeGreaterThan(8);
    for (JsonNode example : fixture.get("cases")) {
      float[][] columns =
          fixture
              .get("columns")
              .valueStream()
              .map(RankingModelTest::readFloats)
              .toArray(float[][]::new);
      RankingModel model =
          createModel(
              example.get("type").asString(), example.get("definition").asString(), columns.length);
      String name = example.get("name").asString();

      assertThat(model.predictScores(columns, count, () -> {}))
          .as(name)
          .containsExactly(
              readFloats(example.get("predictions")),
              within(name.contains(":logistic") ? 2e-7f : 0f));
    }
  }

  @Test
  void treesOfAnyShapeAgreeWithATraversal() {
    Random random = new Random(1);
    float[] values = {
      -Float.MAX_VALUE,
      -2.5f,
      -Float.MIN_VALUE,
      -0f,
      0f,
      Float.MIN_VALUE,
      1,
      7,
      Float.MAX_VALUE,
      Float.NEGATIVE_INFINITY,
      Float.POSITIVE_INFINITY,
      Float.NaN,
      Float.intBitsToFloat(-1)
    };
    for (int round = 0; round < 200; round++) {
      int count = random.nextInt(600);
      float[][] columns = new float[4][count];
      for (float[] column : columns) {
        for (int i = 0; i < count; i++) {
          column[i] =
              random.nextBoolean()
                  ? values[random.nextInt(values.length)]
                  : (float) random.nextGaussian();
        }
      }
      List<DecisionTree> trees = new ArrayList<>();
      float[] expected = new float[count];
      for (int treeIndex = random.nextInt(6); treeIndex >= 0; treeIndex--) {
        int length = (2 << random.nextInt(11)) - 1;
        DecisionTree tree =
            new DecisionTree(
                new int[length],
                new int[length],
                new int[length],
                new float[length],
                new boolean[length]);
        for (int node = 0; node < length; node++) {
          tree.leftChildren()[node] =
              2 * node + 1 < length && random.nextInt(8) > 0 ? 2 * node + 1 : -1;
          tree.rightChildren()[node] = 2 * node + 2;
          tree.features()[node] = random.nextInt(columns.length);
          tree.values()[node] =
              !tree.isLeaf(node) && random.nextBoolean()
                  ? values[random.nextInt(9)]
                  : (float) random.nextGaussian();
          tree.defaultsLeft()[node] = random.nextBoolean();
        }
        trees.add(tree);
        for (int i = 0; i < count; i++) {
          expected[i] += tree.computeOutput(columns, i);
        }
      }

      assertThat(
              new TreeEnsemble(trees, columns.length, TreeEnsemble.Objective.IDENTITY, 0, false)
                  .predictScores(columns, count, () -> {}))
          .containsExactly(expected);
    }
  }

  @Test
  void linearModelNormalizesMissingValuesAsZero() {
    RankingModel model =
        RankingModel.parse(
            quote(
                    "{'type':'model/linear','definition':{'f0':2,'f1':-1},'feature_normalizers':{'f0':{'standard':{'mean':1,'standard_deviation':2}},'f1':{'min_max':{'minimum':1,'maximum':5}}}}")
                .getBytes(UTF_8),
            createSet(2));

    assertThat(model.predictScores(new float[][] {{5, Float.NaN}, {3, 9}}, 2, () -> {}))
        .containsExactly(3.5f, -3f);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'left_children':[1,-1,-1] | 'left_children':[0,-1,-1] | several parents
      'left_children':[1,-1,-1] | 'left_children':[7,-1,-1] | does not exist
      'left_children':[1,-1,-1] | 'left_children':[1,-1] | same length
      'split_indices':[1,0,0] | 'split_indices':[2,0,0] | splits on feature [2]
      'split_indices':[1,0,0], | `` | requires [split_indices]
      [0.5,1,2] | [1e99,1,2] | range of a float
      'split_type':[0,0,0] | 'split_type':[1,0,0] | categorical
      gbtree | dart | gbtree
      rank:ndcg | multi:softmax | [objective]
      rank:ndcg | reg:logistic | between 0 and 1
      'num_class':'0' | 'num_class':'3' | at most 1
      'f1' | 'other' | Feature [other] is unknown
      'f1' | 'f0' | distinct
      ]}}}} | ] | malformed JSON
      """)
  void malformedModelIsRefused(String original, String replacement, String reason) {
    String valid =
        "{'learner':{'feature_names':['f0','f1'],'objective':{'name':'rank:ndcg'},'learner_model_param':{'base_score':'[0E0]','num_class':'0'},'gradient_booster':{'name':'gbtree','model':{'trees':[{'left_children':[1,-1,-1],'right_children':[2,-1,-1],'split_indices':[1,0,0],'split_conditions':[0.5,1,2],'split_type':[0,0,0],'default_left':[0,0,0]}]}}}}";
    assertThat(
            createModel("model/xgboost+json+raw", quote(valid), 2)
                .predictScores(new float[][] {{9}, {0}}, 1, () -> {}))
        .containsExactly(1f);

    assertThatThrownBy(
            () ->
                createModel(
                    "model/xgboost+json+raw", quote(valid.replace(original, replacement)), 2))
        .isInstanceOfSatisfying(
            KavraException.class,
            error -> assertThat(error.getType().getHttpStatus()).isEqualTo(400))
        .hasMessageContaining(reason);
  }

  @Test
  void malformedOrOversizedDumpIsRefused() {
    String split =
        "[{'nodeid':0,'split':'f0','split_condition':1,'yes':1,'no':3,'children':[%s,%s]}]"
            .formatted(LEAF.formatted(1, 1), LEAF.formatted(2, 2));

    assertThatThrownBy(() -> createModel("model/xgboost+json", quote(split), 1))
        .hasMessageContaining("one of which is its [no], got [3]");
    assertThatThrownBy(
            () ->
                createModel(
                    "model/xgboost+json",
                    quote(Collections.nCopies(10_001, LEAF.formatted(0, 1)).toString()),
                    1))
        .hasMessageContaining("at most 10000 trees");
  }

  @Test
  void parametersCannotChangeTheStructureOfAQuery() {
    FeatureSet set =
        JsonCursor.parse(
            """
        {"features":[{"name":"a","params":["q","n"],"template":{"match":{"t":{"query":"{{q}}","boost":"{{ n }}"}}}},
          {"name":"b","params":"ids","template":"{\\"ids\\":{\\"values\\": {{#toJson}}ids{{/toJson}} }}"}]}
        """
                .getBytes(UTF_8),
            cursor -> FeatureSet.read(cursor, "set"));
    ObjectNode params = Json.MAPPER.createObjectNode().put("q", "x\"}} {{n}} \\").put("n", 2);
    params.putArray("ids").add("1");

    JsonNode queries = Json.MAPPER.readTree(set.renderQueries(params, null));

    assertThat(queries.at("/a/match/t/query")).isEqualTo(params.get("q"));
    assertThat(queries.at("/b/ids/values")).isEqualTo(params.get("ids"));
  }

  private static RankingModel createModel(String type, String definition, int featureCount) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("name", "model");
    body.putObject("model").put("type", type).put("definition", definition);
    RankingFile file =
        JsonCursor.parsePage(
            Json.MAPPER.writeValueAsBytes(body),
            cursor -> RankingFile.readModel(cursor, null, createSet(featureCount)));
    return (RankingModel) RankingFile.decodeDefinition(file.bytes());
  }

  private static FeatureSet createSet(int featureCount) {
    String features =
        IntStream.range(0, featureCount)
            .mapToObj("{'name':'f%d','template':{'match_all':{}}}"::formatted)
            .toList()
            .toString();
    return new FeatureSet(
        "set", JsonCursor.parse(quote(features).getBytes(UTF_8), FeatureSet::readFeatures));
  }

  private static float[] readFloats(JsonNode array) {
    return Floats.toArray(
        array.valueStream().map(value -> value.isNull() ? Float.NaN : value.asFloat()).toList());
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
