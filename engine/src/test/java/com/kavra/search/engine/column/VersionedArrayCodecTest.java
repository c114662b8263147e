package com.kavra.search.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VersionedArrayCodecTest {
  @ParameterizedTest
  @CsvSource({"2147483647, 280", "2147483648, 536"})
  void measuredSizeFollowsTheWidthOfTheLargestValue(long largestValue, long expectedBytes)
      throws IOException {
    VersionedArray array = new VersionedArray(new UndoLog(), MutableColumn.BLOCK_SHIFT, 0);
    array.initialize(63, largestValue);
    ByteBuffersDataOutput output = new ByteBuffersDataOutput();
    VersionedArrayCodec.write(output, array, 64, VersionedArray.LATEST);

    assertThat(VersionedArrayCodec.measureStored(output.toDataInput(), false))
        .isEqualTo(expectedBytes);
  }
}
