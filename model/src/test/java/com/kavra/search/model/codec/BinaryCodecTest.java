package com.kavra.search.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void chunkedWriterAndReaderMatchContiguousOnes(int seed) {
    Random random = new Random(seed);
    BinaryWriter contiguous = new BinaryWriter();
    BinaryWriter chunked = BinaryWriter.createChunked(16);
    List<Consumer<BinaryReader>> checks = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      long number = random.nextLong() >> random.nextInt(64);
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(bytes);
      String text = "\u00e9".repeat(random.nextInt(1 << random.nextInt(17)));
      int reservedBytes = random.nextInt(1 << random.nextInt(19));
      for (BinaryWriter writer : List.of(contiguous, chunked)) {
        writer.writeVarLong(number).writeByteArray(bytes).writeLong(number).writeString(text);
        writer.reserveBytes(reservedBytes);
        writer.writeVarInt(bytes.length).writeRawBytes(bytes, 0, bytes.length).writeInt(seed);
      }
      checks.add(
          reader -> {
            assertThat(reader.readVarLong()).isEqualTo(number);
            assertThat(reader.readByteArray()).isEqualTo(bytes);
            assertThat(reader.readLong()).isEqualTo(number);
            assertThat(reader.readString()).isEqualTo(text);
            assertThat(reader.readByteArray()).isEqualTo(bytes);
            assertThat(reader.readInt()).isEqualTo(seed);
          });
    }

    ByteBuffer content = ByteBuffer.allocate(chunked.getSize());
    chunked.visitChunks(content::put);
    assertThat(content.array()).isEqualTo(contiguous.toByteArray());

    Queue<ByteBuffer> chunks = new ArrayDeque<>();
    for (content.flip(); content.hasRemaining(); ) {
      byte[] chunk = new byte[Math.min(content.remaining(), 1 + random.nextInt(1 << 2 * seed))];
      content.get(chunk);
      chunks.add(ByteBuffer.wrap(chunk));
    }
    BinaryReader reader = BinaryReader.createChunked(chunks);
    assertThat(reader.getRemainingBytes()).isEqualTo(chunked.getSize());
    checks.forEach(check -> check.accept(reader));
    assertThat(reader.getRemainingBytes()).isZero();
    assertThatThrownBy(reader::readByte).isInstanceOf(IndexOutOfBoundsException.class);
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
