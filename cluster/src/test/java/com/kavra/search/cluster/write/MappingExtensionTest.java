package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MappingExtensionTest {
  @Test
  void writeIsScannedOnceForEachMapping() {
    byte[] source = "{\"price\":1.5}".getBytes(UTF_8);
    List<PendingWrite> writes =
        List.of(createWrite("{\"price\":1}".getBytes(UTF_8)), createWrite(source));
    Mapping otherMapping =
        new InferenceContext(10).extendMapping(Mapping.EMPTY, "{\"size\":1}".getBytes(UTF_8));
    assertThat(inferPriceType(Mapping.EMPTY, writes)).isEqualTo(FieldType.DOUBLE);

    // From here on, a scan finds no fraction.
    Arrays.fill(source, (byte) ' ');

    assertThat(inferPriceType(Mapping.EMPTY, writes)).isEqualTo(FieldType.DOUBLE);
    assertThat(inferPriceType(otherMapping, writes)).isEqualTo(FieldType.LONG);
  }

  private static FieldType inferPriceType(Mapping base, List<PendingWrite> writes) {
    return MappingExtension.infer(base, new InferenceContext(10), writes, 1)
        .mapping()
        .findField("price")
        .type();
  }

  private static PendingWrite createWrite(byte[] source) {
    return new PendingWrite(
        new WriteRequest("products", "a", new WriteAction.Index(source), WriteCondition.NONE),
        IndexScope.ALL);
  }
}
