package com.kavra.search.model.query;

import com.kavra.search.model.codec.JsonCursor;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;

/**
 * An immutable list whose strings share a few arrays. A young collection copies every object of a
 * running search, so an object for each of tens of thousands of values would pause the node.
 */
final class PackedStrings extends AbstractList<String> implements RandomAccess {
  private static final int STRINGS_PER_BLOCK = 256;

  /** Concatenated strings, and the offset in {@code text} at which each ends. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Block(String text, int[] endOffsets) {}

  private final List<Block> blocks;
  private final int size;

  private PackedStrings(List<Block> blocks, int size) {
    this.blocks = blocks;
    this.size = size;
  }

  /** Reads a list with the string that {@code appender} appends for each element. */
  static List<String> readStrings(JsonCursor cursor, Consumer<StringBuilder> appender) {
    Builder builder = new Builder();
    cursor.visitList(() -> builder.addString(appender));
    return builder.build();
  }

  @Override
  public String get(int index) {
    Block block = blocks.get(Objects.checkIndex(index, size) / STRINGS_PER_BLOCK);
    int blockIndex = index % STRINGS_PER_BLOCK;
    return block.text.substring(
        blockIndex == 0 ? 0 : block.endOffsets[blockIndex - 1], block.endOffsets[blockIndex]);
  }

  @Override
  public int size() {
    return size;
  }

  /** Collects the strings of one list. Confined to one thread. */
  private static final class Builder {
    private final List<Block> blocks = new ArrayList<>();
    private final StringBuilder text = new StringBuilder();
    private final int[] endOffsets = new int[STRINGS_PER_BLOCK];
    private int size;

    void addString(Consumer<StringBuilder> appender) {
      appender.accept(text);
      endOffsets[size++ % STRINGS_PER_BLOCK] = text.length();
      if (size % STRINGS_PER_BLOCK == 0) {
        finishBlock(STRINGS_PER_BLOCK);
      }
    }

    PackedStrings build() {
      finishBlock(size % STRINGS_PER_BLOCK);
      return new PackedStrings(List.copyOf(blocks), size);
    }

    private void finishBlock(int stringCount) {
      blocks.add(new Block(text.toString(), Arrays.copyOf(endOffsets, stringCount)));
      text.setLength(0);
    }
  }
}
