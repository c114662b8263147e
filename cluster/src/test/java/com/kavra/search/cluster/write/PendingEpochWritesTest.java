package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Validates updates in place under a published {@code long} field and its pending widening. */
final class PendingEpochWritesTest {
  private final WriteValidator validator =
      new WriteValidator(new DocumentIdGenerator(new Random(1)));
  private final Mapping mapping = extendMapping(Mapping.EMPTY, "{\"price\":1}");
  private final IndexMetadata published =
      IndexMetadata.create(new IndexId(1), "products", 0, IndexSettings.DEFAULTS, mapping)
          .asOpen(List.of());
  private final IndexMetadata pending =
      published.createSuccessor(
          published.settings(), extendMapping(mapping, "{\"price\":1.5}"), List.of());

  @Test
  void eachEpochCarriesItsOwnEncodingOfTheColumn() {
    PendingWrite write = validateUpdate("{\"price\":2}");

    assertThat(decodeColumnValue(write.getValidated())).isEqualTo(2);
    assertThat(decodeColumnValue(validator.tryValidateForIndex(write, pending)))
        .isEqualTo(FieldMapping.encodeDouble(2));
    assertThat(write.getValidated().index()).isEqualTo(published);
  }

  @Test
  void integerThatTheWideningWouldRoundHasNoPendingForm() {
    PendingWrite write = validateUpdate("{\"price\":9007199254740993}");

    assertThat(validator.tryValidateForIndex(write, pending)).isNull();
    assertThat(write.isReadyToSend()).isTrue();
  }

  private PendingWrite validateUpdate(String patch) {
    WriteAction update = new WriteAction.Update(patch.getBytes(UTF_8), null, false);
    PendingWrite write =
        new PendingWrite(
            new WriteRequest("products", "a", update, WriteCondition.NONE), IndexScope.ALL);
    validator.validateAll(
        List.of(write), ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(published))));
    return write;
  }

  private static long decodeColumnValue(PendingWrite.Validated validated) {
    return WriteOperation.CODEC
        .read(new BinaryReader(validated.encodedOperation()))
        .columnValues()
        .getFirst()
        .value();
  }

  private static Mapping extendMapping(Mapping base, String json) {
    return new InferenceContext(10).extendMapping(base, json.getBytes(UTF_8));
  }
}
