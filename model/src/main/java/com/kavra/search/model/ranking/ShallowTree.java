package com.kavra.search.model.ranking;

import static com.kavra.search.model.ranking.SplitTable.WORD_COUNT;

import com.google.common.primitives.Ints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A tree that routes 64 documents with each operation on a long. The turns of a document, one bit
 * for each level, are the index of its leaf. See journal/ranking-models.md. Immutable.
 */
final class ShallowTree {
  /** The index of a leaf is one byte. */
  static final int MAX_DEPTH = Byte.SIZE;

  /**
   * Room for the documents that reach each node, by its position in a complete tree, whose root is
   * 1.
   */
  static final int REACHED_WORD_COUNT = WORD_COUNT << (MAX_DEPTH + 1);

  private static final int INTS_PER_SPLIT = 3;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * For each split, level by level: the offset of the documents that reach it, and those of the two
   * rows that go right.
   */
  private final int[] splits;

  /** By level, where its splits end. */
  private final int[] levelEnds = new int[MAX_DEPTH];

  private final float[] outputsByPath;

  /** The arrays of one evaluation. */
  static final class Buffers {
    private final long[] reached = new long[REACHED_WORD_COUNT];

    /** By level, the documents that turn right there. */
    private final long[] turns = new long[MAX_DEPTH * WORD_COUNT];

    private final byte[] paths = new byte[SplitTable.BLOCK_SIZE];

    Buffers() {
      Arrays.fill(reached, WORD_COUNT, 2 * WORD_COUNT, -1L);
    }
  }

  ShallowTree(DecisionTree tree, int depth, SplitTable table) {
    outputsByPath = new float[1 << depth];
    SortedMap<Integer, int[]> splitsByPosition = new TreeMap<>();
    addNode(tree, 0, 1, table, splitsByPosition);
    splits = Ints.concat(splitsByPosition.values().toArray(int[][]::new));
    Arrays.setAll(levelEnds, level -> INTS_PER_SPLIT * splitsByPosition.headMap(2 << level).size());
  }

  long estimateMemoryBytes() {
    return 128 + (long) Integer.BYTES * (splits.length + outputsByPath.length);
  }

  /**
   * Adds this tree's output for {@code count} documents to their {@code scores} from {@code start}.
   */
  void addOutputs(long[] rows, Buffers buffers, float[] scores, int start, int count) {
    computeTurns(rows, buffers.reached, buffers.turns);
    byte[] paths = buffers.paths;
    for (int word = 0; word * Long.SIZE < count; word++) {
      transposeTurns(buffers.turns, word, paths);
    }
    float[] outputs = outputsByPath;

    for (int i = 0; i < count; i++) {
      scores[start + i] += outputs[paths[i] & (outputs.length - 1)];
    }
  }

  /** The four words of a row are spelled out, so that the turns of a level stay in registers. */
  private void computeTurns(long[] rows, long[] reached, long[] turns) {
    int i = 0;
    for (int level = 0; level < MAX_DEPTH; level++) {
      long turns0 = 0;
      long turns1 = 0;
      long turns2 = 0;
      long turns3 = 0;
      for (int end = levelEnds[level]; i < end; i += INTS_PER_SPLIT) {
        int node = splits[i];
        int thresholdRow = splits[i + 1];
        int missingRow = splits[i + 2];
        long right0 = reached[node] & (rows[thresholdRow] | rows[missingRow]);
        long right1 = reached[node + 1] & (rows[thresholdRow + 1] | rows[missingRow + 1]);
        long right2 = reached[node + 2] & (rows[thresholdRow + 2] | rows[missingRow + 2]);
        long right3 = reached[node + 3] & (rows[thresholdRow + 3] | rows[missingRow + 3]);
        turns0 |= right0;
        turns1 |= right1;
        turns2 |= right2;
        turns3 |= right3;
        if (end < splits.length) {
          reached[2 * node] = reached[node] ^ right0;
          reached[2 * node + 1] = reached[node + 1] ^ right1;
          reached[2 * node + 2] = reached[node + 2] ^ right2;
          reached[2 * node + 3] = reached[node + 3] ^ right3;
          reached[2 * node + WORD_COUNT] = right0;
          reached[2 * node + WORD_COUNT + 1] = right1;
          reached[2 * node + WORD_COUNT + 2] = right2;
          reached[2 * node + WORD_COUNT + 3] = right3;
        }
      }
      turns[level * WORD_COUNT] = turns0;
      turns[level * WORD_COUNT + 1] = turns1;
      turns[level * WORD_COUNT + 2] = turns2;
      turns[level * WORD_COUNT + 3] = turns3;
    }
  }

  /**
   * Turns 8 longs with a bit for each of 64 documents into a byte for each, by transposing eight 8
   * x 8 bit matrices at once.
   */
  private static void transposeTurns(long[] turns, int word, byte[] paths) {
    long bits0 = turns[word];
    long bits1 = turns[WORD_COUNT + word];
    long bits2 = turns[2 * WORD_COUNT + word];
    long bits3 = turns[3 * WORD_COUNT + word];
    long bits4 = turns[4 * WORD_COUNT + word];
    long bits5 = turns[5 * WORD_COUNT + word];
    long bits6 = turns[6 * WORD_COUNT + word];
    long bits7 = turns[7 * WORD_COUNT + word];
    long moved;
    moved = (bits0 >>> 4 ^ bits4) & 0x0F0F0F0F0F0F0F0FL;
    bits0 ^= moved << 4;
    bits4 ^= moved;
    moved = (bits1 >>> 4 ^ bits5) & 0x0F0F0F0F0F0F0F0FL;
    bits1 ^= moved << 4;
    bits5 ^= moved;
    moved = (bits2 >>> 4 ^ bits6) & 0x0F0F0F0F0F0F0F0FL;
    bits2 ^= moved << 4;
    bits6 ^= moved;
    moved = (bits3 >>> 4 ^ bits7) & 0x0F0F0F0F0F0F0F0FL;
    bits3 ^= moved << 4;
    bits7 ^= moved;
    moved = (bits0 >>> 2 ^ bits2) & 0x3333333333333333L;
    bits0 ^= moved << 2;
    bits2 ^= moved;
    moved = (bits1 >>> 2 ^ bits3) & 0x3333333333333333L;
    bits1 ^= moved << 2;
    bits3 ^= moved;
    moved = (bits4 >>> 2 ^ bits6) & 0x3333333333333333L;
    bits4 ^= moved << 2;
    bits6 ^= moved;
    moved = (bits5 >>> 2 ^ bits7) & 0x3333333333333333L;
    bits5 ^= moved << 2;
    bits7 ^= moved;
    moved = (bits0 >>> 1 ^ bits1) & 0x5555555555555555L;
    bits0 ^= moved << 1;
    bits1 ^= moved;
    moved = (bits2 >>> 1 ^ bits3) & 0x5555555555555555L;
    bits2 ^= moved << 1;
    bits3 ^= moved;
    moved = (bits4 >>> 1 ^ bits5) & 0x5555555555555555L;
    bits4 ^= moved << 1;
    bits5 ^= moved;
    moved = (bits6 >>> 1 ^ bits7) & 0x5555555555555555L;
    bits6 ^= moved << 1;
    bits7 ^= moved;
    int offset = word * Long.SIZE;
    LONG_VIEW.set(paths, offset, bits0);
    LONG_VIEW.set(paths, offset + 8, bits1);
    LONG_VIEW.set(paths, offset + 16, bits2);
    LONG_VIEW.set(paths, offset + 24, bits3);
    LONG_VIEW.set(paths, offset + 32, bits4);
    LONG_VIEW.set(paths, offset + 40, bits5);
    LONG_VIEW.set(paths, offset + 48, bits6);
    LONG_VIEW.set(paths, offset + 56, bits7);
  }

  private void addNode(
      DecisionTree tree,
      int node,
      int position,
      SplitTable table,
      Map<Integer, int[]> splitsByPosition) {
    if (tree.isLeaf(node)) {
      // The turn of the first level is the lowest bit of a path.
      outputsByPath[Integer.reverse(position) >>> Integer.numberOfLeadingZeros(position) >>> 1] =
          tree.values()[node];
      return;
    }
    int feature = tree.features()[node];
    splitsByPosition.put(
        position,
        new int[] {
          position * WORD_COUNT,
          table.getThresholdRow(feature, tree.values()[node]),
          tree.defaultsLeft()[node] ? SplitTable.EMPTY_ROW : table.getMissingRow(feature)
        });
    addNode(tree, tree.leftChildren()[node], 2 * position, table, splitsByPosition);
    addNode(tree, tree.rightChildren()[node], 2 * position + 1, table, splitsByPosition);
  }
}
