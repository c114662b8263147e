package com.kavra.search.engine.storage;

import static com.kavra.search.engine.storage.EngineHarness.PARTITION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.write.DocumentMemory;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever a shard has accepted can be moved under every later mapping, and a replay on other
 * leaves gives the same outcomes. JSON uses single quotes.
 */
final class MoveEquivalencePropertyTest {
  private static final List<String> NAMES =
      List.of("a", "b", "c", "a.x", "a.x.y", "b.", "c.x", "_d", "e..f");
  private static final List<String> VALUES =
      """
      3
      1.5
      9007199254740993
      123456789012345678901234567890
      1e400
      '1,2'
      '2026-02-03'
      'oak table'
      ''
      null
      true
      [1,'one',null]
      [4,3]
      {'lat':3,'lon':4}
      {'x':1.5,'x.y':{'z':1}}
      [{'x':1},{'x':{'y':2}},3]
      {}"""
          .lines()
          .toList();
  private static final List<String> MAPPING_CHANGES =
      """
      {'dynamic':true}
      {'dynamic':true}
      {'dynamic':false}
      {'dynamic':'strict'}
      {'dynamic_templates':[{'t':{'mapping':{'fields':{'{name}':{'type':'long'},'%s':{'type':'long'}}}}}]}
      {'properties':{'%s':{'type':'long'}}}
      {'properties':{'%s':{'type':'geo_point'}}}
      {'properties':{'%s':{'type':'date','ignore_malformed':true}}}
      {'properties':{'%s':{'type':'keyword','copy_to':['c.x','b'],'null_value':'1'}}}
      {'properties':{'%s':{'type':'text','fields':{'ja':{'type':'text','analyzer':'kuromoji'}}}}}
      {'properties':{'%s':{'type':'nested','properties':{'x':{'type':'long'}}}}}
      {'properties':{'%s':{'properties':{'x':{'type':'float'}}}}}"""
          .lines()
          .toList();
  private static final List<String> SCRIPTS =
      List.of(
          "ctx._source['%s'] = params.value",
          "ctx._source['%s'] = [ctx._source.a, ctx._source.b]", "ctx._source.remove('%s')");
  private static final String LONG_TEXT = "'" + "oak table ".repeat(14_000) + "'";
  private static final String POINT_MAPPING = "{'properties':{'at':{'type':'geo_point'}}}";
  private static final String POINT_PATCH = "{'at':{'lat':3,'lon':4}}";

  private EngineHarness source;
  private EngineHarness replica;
  private EngineHarness target;

  @BeforeEach
  void openEngines(@TempDir Path directory) throws IOException {
    source = new EngineHarness(directory.resolve("source"), EngineHarness.createSettings(100));
    replica = new EngineHarness(directory.resolve("replica"), EngineHarness.createSettings(3));
    target = new EngineHarness(directory.resolve("target"), EngineHarness.createSettings(100));
  }

  @AfterEach
  void closeEngines() {
    List.of(source, replica, target).forEach(EngineHarness::close);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("kavra.seed.count", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptedDocumentMovesUnderEachLaterMapping(long seed) throws IOException {
    Random random = new Random(seed);
    FeatureVersion version = seed % 2 == 0 ? FeatureVersion.V4 : FeatureVersion.V5;
    extendMapping(POINT_MAPPING);
    List<DocumentState> states = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      for (int step = 0; step < 8; step++) {
        WriteOperation operation = drawOperation(random);
        if (applyOperation(operation, version).startsWith("Success")) {
          states.add(source.getEngine().getDocumentState(PARTITION, operation.id()));
        }
      }
      try {
        if (random.nextBoolean()) {
          extendMapping(
              drawElement(random, MAPPING_CHANGES).replace("%s", drawElement(random, NAMES)));
        } else {
          extendMapping("{'dynamic':true}");
          inferFields("{'%s':3}".formatted(drawElement(random, NAMES)));
        }
      } catch (KavraException _) {
        // The change contradicts the mapping.
      }
      states.forEach(state -> assertStateMoves(state, version));
      if (round == 4) {
        replica.runAllTasks();
        replica.reopen(replica.writeCheckpoint());
      }
    }
    assertThat(states).isNotEmpty();
  }

  @Test
  void onlyTheKuromojiFieldPastTheLimitIsOmitted() {
    applyOperation(
        createIndex("{'title':%s,'name':'木製の机'}".formatted(LONG_TEXT)), FeatureVersion.V4);
    extendMapping(
        """
        {'properties':{'title':{'type':'text','fields':{'ja':{'type':'text','analyzer':'kuromoji'}}},
          'name':{'type':'text','analyzer':'kuromoji'}}}""");

    assertStateMoves(source.getEngine().getDocumentState(PARTITION, "1"), FeatureVersion.V4);

    assertThat(List.of("title", "name")).map(target::countDocumentsWith).containsOnly(1L);
  }

  @Test
  void fractionBesideADottedNameMoves() {
    applyOperation(
        createIndex("{'size':1.5,'size.unit':{'name':'m'},'brand':'a'}"), FeatureVersion.V4);
    extendMapping("{'dynamic':true}");
    inferFields("{'size':1}");

    assertStateMoves(source.getEngine().getDocumentState(PARTITION, "1"), FeatureVersion.V4);

    assertThat(target.countDocumentsWith("brand")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"V4, Success", "V5, MAPPER_PARSING"})
  void pointUpdatePassesTheTokenLimitOnlyBeforeVersion5(
      FeatureVersion version, String expectedOutcome) {
    extendMapping(POINT_MAPPING);
    applyOperation(createIndex(createSourceAtTokenLimit()), version);

    assertThat(applyOperation(createUpdate("1", POINT_PATCH), version)).startsWith(expectedOutcome);
    assertStateMoves(source.getEngine().getDocumentState(PARTITION, "1"), version);

    assertThat(target.countDocumentsWith("brand")).isEqualTo(1);
    assertThat(applyOperation(createUpdate("1", "{'at':'5,6'}"), FeatureVersion.V5))
        .startsWith("Success");
  }

  private WriteOperation drawOperation(Random random) {
    String id = "" + random.nextInt(4);
    return switch (random.nextInt(8)) {
      case 0 -> createUpdate(id, POINT_PATCH);
      case 1 -> createUpdate(id, drawSource(random));
      case 2 -> {
        ScriptRequest script =
            ScriptRequest.create(
                drawElement(random, SCRIPTS).formatted(drawElement(random, NAMES)),
                ScriptJson.parseObject(
                    encodeJson("{'value':%s}".formatted(drawElement(random, VALUES)))));
        yield WriteOperation.createScriptedUpdate(
            id,
            new WriteAction.ScriptedUpdate(
                UpdateScript.compileSource(script.source()),
                script.encodedParams(),
                null,
                /* isScriptedUpsert= */ false,
                /* returnsSource= */ false),
            WriteCondition.NONE,
            source.getSchema().mapping());
      }
      default ->
          WriteOperation.create(
              id,
              new WriteAction.Index(
                  encodeJson(
                      random.nextInt(60) == 0 ? createSourceAtTokenLimit() : drawSource(random))),
              WriteCondition.NONE);
    };
  }

  private static String drawSource(Random random) {
    return random.ints(0, NAMES.size()).distinct().limit(3).boxed().toList().stream()
        .map(
            index ->
                "'%s':%s"
                    .formatted(
                        NAMES.get(index),
                        random.nextInt(60) == 0 ? LONG_TEXT : drawElement(random, VALUES)))
        .collect(Collectors.joining(",", "{'at':'1,2',", "}"));
  }

  private static String createSourceAtTokenLimit() {
    return "{'at':'1,2','brand':'a','samples':[%s0]}".formatted("0,".repeat(300_000 - 10));
  }

  private static WriteOperation createIndex(String json) {
    return EngineHarness.createIndex("1", json.replace('\'', '"'));
  }

  private WriteOperation createUpdate(String id, String patch) {
    try {
      return EngineHarness.createUpdate(source.getSchema(), id, patch.replace('\'', '"'));
    } catch (KavraException _) {
      // A coordinator refuses this patch.
      return createUpdate(id, POINT_PATCH);
    }
  }

  /** Returns the outcome, which both replicas must have. */
  private String applyOperation(WriteOperation operation, FeatureVersion version) {
    String outcome = describeOutcome(source.apply(operation, version));
    assertThat(describeOutcome(replica.apply(operation, version))).isEqualTo(outcome);
    assertThat(describeState(replica, operation.id()))
        .isEqualTo(describeState(source, operation.id()));
    return outcome;
  }

  private static String describeOutcome(OperationOutcome outcome) {
    return outcome instanceof OperationOutcome.Failure failure
        ? failure.error().getType().name() + " " + failure.error().getMessage()
        : outcome.toString();
  }

  private void assertStateMoves(DocumentState state, FeatureVersion version) {
    try {
      target.getEngine().putDocumentState(PARTITION, state, version);
    } finally {
      DocumentMemory.unlockLargeDocument();
    }
    assertThat(describeState(target, state.id())).isEqualTo(describeState(state));
  }

  private static String describeState(EngineHarness engine, String id) {
    DocumentState state = engine.getEngine().getDocumentState(PARTITION, id);
    return state == null ? "missing" : describeState(state);
  }

  private static String describeState(DocumentState state) {
    return state.version() + " " + state.sequenceNumber() + " " + new String(state.source(), UTF_8);
  }

  private void extendMapping(String json) {
    List.of(source, replica, target)
        .forEach(engine -> engine.extendMapping(json.replace('\'', '"')));
  }

  private void inferFields(String json) {
    IndexSchema schema = source.getSchema();
    Mapping mapping = new InferenceContext(1000).extendMapping(schema.mapping(), encodeJson(json));
    List.of(source, replica, target)
        .forEach(
            engine ->
                engine.setSchema(new IndexSchema(schema.epoch() + 1, mapping, schema.analysis())));
  }

  private static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private static String drawElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
