package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Counts distinct 64-bit hashes: exactly up to a limit, and then with HyperLogLog, whose standard
 * error is 0.8%. The count depends only on the set of hashes, and not on how they were split
 * between counters that were merged (I7). Not thread-safe.
 */
public final class DistinctCounter {
  /** The memory of a counter apart from {@link #getMemoryBytes}. */
  public static final long EMPTY_BYTES = 128;

  static final Codec<DistinctCounter> CODEC =
      Codec.of(DistinctCounter::write, DistinctCounter::read);

  private static final int INDEX_BITS = 14;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final long BYTES_PER_HASH = 16;

  private final int exactLimit;
  private LongOpenHashSet hashes = new LongOpenHashSet(0);

  /** Empty while the count is exact. */
  private byte[] registers = new byte[0];

  private long estimatedCount;

  public DistinctCounter(int exactLimit) {
    this.exactLimit = exactLimit;
  }

  public void addHash(long hash) {
    if (registers.length > 0) {
      int index = (int) (hash >>> -INDEX_BITS);
      registers[index] =
          (byte) Math.max(registers[index], Long.numberOfLeadingZeros(hash << INDEX_BITS) + 1);
    } else if (hashes.add(hash) && hashes.size() > exactLimit) {
      switchToRegisters();
    }
  }

  public long getMemoryBytes() {
    return hashes.size() * BYTES_PER_HASH + registers.length;
  }

  /** Returns a new counter with the hashes of this one and of {@code other}. */
  DistinctCounter merge(DistinctCounter other) {
    DistinctCounter merged = new DistinctCounter(exactLimit);
    // Growing a table while filling it in another's order would cluster its entries.
    merged.hashes = new LongOpenHashSet(hashes.size() + other.hashes.size());
    for (DistinctCounter source : List.of(this, other)) {
      if (source.registers.length > merged.registers.length) {
        merged.switchToRegisters();
      }
      for (int i = 0; i < source.registers.length; i++) {
        merged.registers[i] = (byte) Math.max(merged.registers[i], source.registers[i]);
      }
      source.hashes.forEach((LongConsumer) merged::addHash);
    }
    return merged;
  }

  /** Returns the count. No hash is added afterwards. */
  long getCount() {
    if (registers.length > 0 && estimatedCount == 0) {
      estimatedCount = estimateCount();
    }
    return registers.length > 0 ? estimatedCount : hashes.size();
  }

  /** Uses Ertl's improved estimator, which needs no table of biases. */
  private long estimateCount() {
    double sum = 0;
    int emptyCount = 0;
    for (byte register : registers) {
      emptyCount += register == 0 ? 1 : 0;
      sum += Math.scalb(1.0, -register);
    }
    double power = (double) emptyCount / REGISTER_COUNT;
    for (double weight = REGISTER_COUNT; power > Double.MIN_NORMAL; weight *= 2) {
      power *= power;
      sum += power * weight;
    }
    return Math.max(
        exactLimit + 1L,
        Math.round((double) REGISTER_COUNT * REGISTER_COUNT / (2 * Math.log(2) * sum)));
  }

  private void switchToRegisters() {
    registers = new byte[REGISTER_COUNT];
    hashes.forEach((LongConsumer) this::addHash);
    hashes = new LongOpenHashSet(0);
  }

  private static void write(BinaryWriter writer, DistinctCounter counter) {
    writer
        .writeVarInt(counter.exactLimit)
        .writeByteArray(counter.registers)
        .writeVarInt(counter.hashes.size());
    counter.hashes.forEach((LongConsumer) writer::writeLong);
  }

  private static DistinctCounter read(BinaryReader reader) {
    DistinctCounter counter = new DistinctCounter(reader.readVarInt());
    counter.registers = reader.readByteArray();
    int hashCount = reader.readVarInt();
    counter.hashes = new LongOpenHashSet(hashCount);
    for (int i = 0; i < hashCount; i++) {
      counter.hashes.add(reader.readLong());
    }
    return counter;
  }
}
