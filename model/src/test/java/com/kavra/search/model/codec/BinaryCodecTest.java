package com.kavra.search.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BinaryCodecTest {
  record Placement(NodeId leader, Map<PartitionId, ShardId> owners) {
    public boolean isEmpty() {
      return owners.isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 127, 128, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE})
  void roundTripsIntegers(long value) {
    BinaryWriter writer = new BinaryWriter(1);
    writer.writeVarLong(value).writeSignedVarLong(value).writeLong(value).writeVarInt((int) value);

    BinaryReader reader = new BinaryReader(writer.toByteArray());
    assertThat(reader.readVarLong()).isEqualTo(value);
    assertThat(reader.readSignedVarLong()).isEqualTo(value);
    assertThat(reader.readLong()).isEqualTo(value);
    assertThat(reader.readVarInt()).isEqualTo((int) value);
    assertThat(reader.getRemainingBytes()).isZero();
  }

  @Test
  void refusesTruncatedInput() {
    byte[] bytes = new BinaryWriter().writeString("listing").toByteArray();
    BinaryReader reader = new BinaryReader(Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(reader::readString).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void roundTripsRecordsWithIdentifiersAsKeysAndValues() {
    Codec<Placement> codec = Codec.ofRecord(Placement.class);
    var placement = new Placement(new NodeId(-7), Map.of(new PartitionId(3, 255), new ShardId(9)));
    assertThat(codec.decode(codec.encode(placement))).isEqualTo(placement);
  }
}
