package com.kavra.search.engine.postings.cooccurrence;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the written indexes with a scan of the documents' tokens, under several budgets. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class CooccurrenceWriterTest {
  private static final int DOCUMENT_COUNT = 24_000;
  private static final int WORD_COUNT = 1_500;
  private static final int TAG_COUNT = 400;
  private static final int TITLE = 0;
  private static final int SUBTITLE = 1;
  private static final int TAGS = 2;
  private static final long UNLIMITED_BYTES = 1L << 32;

  /** By text field and document, the word at each position. */
  private final int[][][] words = new int[2][DOCUMENT_COUNT][];

  private final int[][] tags = new int[DOCUMENT_COUNT][];
  private final Arena arena = Arena.ofShared();
  private FSDirectory directory;
  private SegmentPostings postings;
  private int segmentCount;

  @BeforeAll
  void writeSegment(@TempDir Path path) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    EngineSettings settings =
        new EngineSettings(
            DOCUMENT_COUNT, 1 << 27, Duration.ZERO, 1 << 30, 64, 2, 0.3, 50_000, 1 << 30);
    try (EngineHarness harness = new EngineHarness(path, settings)) {
      harness.setSchema(
          EngineHarness.parseSchema(
              """
              {"properties": {"a_title": {"type": "text"}, "b_subtitle": {"type": "text"},
                              "c_tags": {"type": "keyword"}}}"""));
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        words[TITLE][number] = drawValues(random, random.nextInt(1, 22), WORD_COUNT);
        words[SUBTITLE][number] = drawValues(random, random.nextInt(0, 12), WORD_COUNT);
        tags[number] = drawValues(random, random.nextInt(0, 4), TAG_COUNT);
        harness.index(
            Integer.toString(number),
            "{\"a_title\": \"%s\", \"b_subtitle\": \"%s\", \"c_tags\": [%s]}"
                .formatted(
                    joinValues(words[TITLE][number], " "),
                    joinValues(words[SUBTITLE][number], " "),
                    joinValues(tags[number], ",")));
      }
      harness.index("next chunk", "{}");
      harness.runAllTasks();
      directory = new NIOFSDirectory(harness.writeCheckpoint());
    }
    postings = SegmentPostings.open(directory, "0", new DamageRecorder());
  }

  @AfterAll
  void closeFiles() throws IOException {
    IOUtils.close(postings, arena::close, directory);
  }

  @ParameterizedTest
  @EnumSource(CooccurrenceFormat.class)
  void setsEqualAScanOfTheTokens(CooccurrenceFormat format) throws IOException {
    SegmentCooccurrences indexes = writeFiles(format, UNLIMITED_BYTES, UNLIMITED_BYTES);

    assertThat(CooccurrenceWriter.isComplete(postings, indexes))
        .isEqualTo(format == CooccurrenceFormat.PARTS);
    assertThat(indexes.findField(TITLE).getTermCount()).isGreaterThan(200);
    checkIndexes(indexes);
  }

  @ParameterizedTest
  @EnumSource(CooccurrenceFormat.class)
  void filesFillTheirBudgetAndPreferTheMainField(CooccurrenceFormat format) throws IOException {
    long fullBytes = writeFiles(format, UNLIMITED_BYTES, UNLIMITED_BYTES).getDiskBytes();
    int previousTermCount = 0;
    for (long budgetBytes : new long[] {fullBytes / 4, fullBytes / 2, fullBytes * 3 / 4}) {
      SegmentCooccurrences indexes = writeFiles(format, budgetBytes, UNLIMITED_BYTES);

      assertThat(indexes.getDiskBytes()).isBetween(budgetBytes * 2 / 3, budgetBytes);
      assertThat(CooccurrenceWriter.isComplete(postings, indexes)).isFalse();
      assertThat(indexes.findField(TITLE).getTermCount())
          .isGreaterThan(previousTermCount)
          .isGreaterThan(countTerms(indexes, SUBTITLE));
      previousTermCount = indexes.findField(TITLE).getTermCount();
    }
  }

  @Test
  void smallHeapNumbersFewerTerms() throws IOException {
    SegmentCooccurrences indexes =
        writeFiles(CooccurrenceFormat.PARTS, UNLIMITED_BYTES, 24L * DOCUMENT_COUNT);

    assertThat(indexes.findField(TITLE).getTermCount()).isBetween(5, 100);
    checkIndexes(indexes);
  }

  @Test
  void partsContinueEarlierOnesAndAreRemovedFromTheEnd() throws IOException {
    SegmentCooccurrences complete =
        writeFiles(CooccurrenceFormat.PARTS, UNLIMITED_BYTES, UNLIMITED_BYTES);
    String baseName = "segment" + segmentCount++;
    SegmentCooccurrences indexes = SegmentCooccurrences.createEmpty();
    for (int round = 0; round < 5; round++) {
      CooccurrenceBudget budget =
          new CooccurrenceBudget(
              CooccurrenceFormat.PARTS, complete.getDiskBytes() / 3, UNLIMITED_BYTES, TITLE);
      indexes = writeFiles(baseName, indexes, budget);
    }

    assertThat(CooccurrenceWriter.isComplete(postings, indexes)).isTrue();
    assertThat(countTerms(indexes, TITLE)).isEqualTo(countTerms(complete, TITLE));
    assertThat(countTerms(indexes, SUBTITLE)).isEqualTo(countTerms(complete, SUBTITLE));
    checkIndexes(indexes);

    long maxBytes = indexes.getDiskBytes() / 2;
    SegmentCooccurrences shrunk = openFiles(baseName, indexes.listRetainedExtensions(maxBytes));
    assertThat(shrunk.getDiskBytes()).isBetween(maxBytes / 2, maxBytes);
    checkIndexes(shrunk);
    assertThat(CooccurrenceWriter.isComplete(postings, shrunk)).isFalse();
  }

  private void checkIndexes(SegmentCooccurrences indexes) {
    SplittableRandom random = new SplittableRandom(2);
    for (int ordinal : new int[] {TITLE, SUBTITLE}) {
      FieldCooccurrences field = indexes.findField(ordinal);
      for (int lead = 0; field != null && lead < WORD_COUNT; lead += 1 + lead / 6) {
        CooccurrenceIndex index = field.findIndex(field.findTermNumber(Integer.toString(lead)));
        if (index != null) {
          checkIndex(field, index, words[ordinal], lead, indexes.findFormat(), random);
        }
      }
    }
  }

  private void checkIndex(
      FieldCooccurrences field,
      CooccurrenceIndex index,
      int[][] texts,
      int lead,
      CooccurrenceFormat format,
      SplittableRandom random) {
    int[] documents = new int[index.getSize()];
    index.getDocuments().copyTo(0, documents, 0, documents.length);
    assertThat(Arrays.stream(documents).sorted().toArray())
        .isEqualTo(
            IntStream.range(0, DOCUMENT_COUNT)
                .filter(i -> countValue(texts[i], lead) > 0)
                .toArray());
    checkRuns(field, index, documents, texts, lead);
    boolean isExtended =
        format == CooccurrenceFormat.PARTS
            && documents.length >= CooccurrenceIndex.MIN_EXTENDED_SIZE;
    for (int word = 0; word < WORD_COUNT; word += 1 + word / 16) {
      int other = word;
      int number = field.findTermNumber(Integer.toString(other));
      if (number >= field.findTermNumber(Integer.toString(lead))) {
        continue;
      }
      BitSet expected =
          selectPositions(documents, document -> countValue(texts[document], other) > 0);
      PositionSet set = index.openPositions(new int[] {number}, Scratch.acquireForThread())[0];
      assertThat(readPositions(set, documents.length, random)).isEqualTo(expected);
      if (!isExtended || expected.cardinality() < CooccurrenceIndex.MIN_SUBDIVIDED_SIZE) {
        assertThat(index.openRepeatPositions(number)).isNull();
        assertThat(index.openAdjacentPositions(number, true)).isNull();
        continue;
      }
      assertThat(readPositions(index.openRepeatPositions(number), documents.length, random))
          .isEqualTo(
              selectPositions(documents, document -> countValue(texts[document], other) > 1));
      checkSuperset(
          readPositions(index.openAdjacentPositions(number, true), documents.length, random),
          selectPositions(documents, document -> hasPhrase(texts[document], lead, other)));
      checkSuperset(
          readPositions(index.openAdjacentPositions(number, false), documents.length, random),
          selectPositions(documents, document -> hasPhrase(texts[document], other, lead)));
    }
    for (int value = 0; value < TAG_COUNT / 4; value += 3) {
      int tag = value;
      PositionSet set = index.openKeywordPositions(TAGS, new BytesRef(Integer.toString(tag)));
      assertThat(set != null).isEqualTo(isExtended);
      if (isExtended) {
        assertThat(readPositions(set, documents.length, random))
            .isEqualTo(selectPositions(documents, document -> countValue(tags[document], tag) > 0));
      }
    }
    assertThat(index.openKeywordPositions(TAGS, new BytesRef("absent"))).isNull();
  }

  private static void checkRuns(
      FieldCooccurrences field, CooccurrenceIndex index, int[] documents, int[][] texts, int lead) {
    CooccurrenceIndex.Runs runs = index.readRuns();
    int leadNumber = field.findTermNumber(Integer.toString(lead));
    assertThat(runs.starts()).endsWith(documents.length);
    for (int run = 0; run < runs.scoreClasses().length; run++) {
      int scoreClass = runs.scoreClasses()[run];
      for (int position = runs.starts()[run]; position < runs.starts()[run + 1]; position += 7) {
        int[] text = texts[documents[position]];
        assertThat(ScoreClass.getMinNorm(scoreClass)).isEqualTo(Bm25.encodeLength(text.length));
        checkBound(ScoreClass.getMaxLeadFrequency(scoreClass), countValue(text, lead));
        checkBound(
            ScoreClass.getMaxOtherFrequency(scoreClass),
            Arrays.stream(text)
                .filter(word -> field.findTermNumber(Integer.toString(word)) < leadNumber)
                .map(word -> countValue(text, word))
                .max()
                .orElse(1));
      }
    }
  }

  private static void checkBound(float bound, int frequency) {
    assertThat(bound).isEqualTo(frequency < RowEntry.MAX_FREQUENCY ? frequency : 0x1p31f);
  }

  private static void checkSuperset(BitSet actual, BitSet expected) {
    assertThat(actual.cardinality()).isLessThan(expected.cardinality() * 3 / 2 + 20);
    expected.andNot(actual);
    assertThat(expected.isEmpty()).isTrue();
  }

  /** Reads a random later range first, and then all ranges in ascending order. */
  private static BitSet readPositions(PositionSet set, int size, SplittableRandom random) {
    long[] words = new long[Scratch.BATCH_SIZE];
    set.fillWords(random.nextInt(size) & -Long.SIZE, size, words);
    BitSet positions = new BitSet();
    for (int start = 0, end; start < size; start = end) {
      end = Math.min(size, start + Long.SIZE * random.nextInt(1, 80));
      set.fillWords(start, end, words);
      for (int offset = 0; offset < end - start; offset++) {
        positions.set(start + offset, (words[offset / Long.SIZE] >>> offset & 1) != 0);
      }
    }
    assertThat(set.getSize()).isEqualTo(positions.cardinality());
    return positions;
  }

  private static BitSet selectPositions(int[] documents, IntPredicate filter) {
    BitSet positions = new BitSet();
    for (int position = 0; position < documents.length; position++) {
      positions.set(position, filter.test(documents[position]));
    }
    return positions;
  }

  private SegmentCooccurrences writeFiles(CooccurrenceFormat format, long diskBytes, long heapBytes)
      throws IOException {
    return writeFiles(
        "segment" + segmentCount++,
        SegmentCooccurrences.createEmpty(),
        new CooccurrenceBudget(format, diskBytes, heapBytes, TITLE));
  }

  private SegmentCooccurrences writeFiles(
      String baseName, SegmentCooccurrences existing, CooccurrenceBudget budget)
      throws IOException {
    // Two helpers that never run give the forward index three ranges.
    StepRunner runner = new StepRunner(_ -> {}, 2, Long.MAX_VALUE, () -> () -> {});
    CooccurrenceWriter.writeFiles(directory, baseName, postings, existing, budget, runner);
    return openFiles(
        baseName,
        Arrays.stream(directory.listAll())
            .filter(name -> name.startsWith(baseName + "."))
            .map(name -> name.substring(baseName.length() + 1))
            .toList());
  }

  private SegmentCooccurrences openFiles(String baseName, List<String> extensions)
      throws IOException {
    return SegmentCooccurrences.open(
        directory, baseName, extensions, DOCUMENT_COUNT, arena, new DamageRecorder());
  }

  private static int countTerms(SegmentCooccurrences indexes, int ordinal) {
    FieldCooccurrences field = indexes.findField(ordinal);
    return field == null ? 0 : field.getTermCount();
  }

  /** Draws from a Zipf distribution. */
  private static int[] drawValues(SplittableRandom random, int count, int valueCount) {
    return random.doubles(count).mapToInt(draw -> (int) Math.pow(valueCount, draw) - 1).toArray();
  }

  private static String joinValues(int[] values, String separator) {
    return Arrays.stream(values).mapToObj(Integer::toString).collect(joining(separator));
  }

  private static int countValue(int[] values, int value) {
    int count = 0;
    for (int element : values) {
      count += element == value ? 1 : 0;
    }
    return count;
  }

  private static boolean hasPhrase(int[] text, int first, int second) {
    return IntStream.range(1, text.length).anyMatch(i -> text[i - 1] == first && text[i] == second);
  }
}
