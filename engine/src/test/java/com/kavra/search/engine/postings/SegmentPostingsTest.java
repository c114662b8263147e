package com.kavra.search.engine.postings;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.postings.PostingsMerger.FieldInput;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes random postings of every encoding, merges them, and compares them with plain maps. */
class SegmentPostingsTest {
  private static final int FIELD = 3;
  private static final int[] TERM_SIZES = {
    1, 2, 8, 9, 49, 255, 256, 257, 1_025, 5_000, 12_000, 150_000
  };

  @TempDir Path path;

  private final List<SegmentPostings> segments = new ArrayList<>();

  /** The positions of each term by document, and each document's length. */
  private record Model(
      SortedMap<BytesRef, SortedMap<Integer, List<Integer>>> terms, int[] lengths) {}

  @AfterEach
  void closeSegments() {
    segments.forEach(SegmentPostings::close);
  }

  @ParameterizedTest
  @CsvSource({"1, 300, 10", "2, 65536, 10", "3, 200000, 100", "4, 600000, 12"})
  void mergedSegmentEqualsModel(long seed, int documentCount, int averageLength)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<FieldInput> inputs = new ArrayList<>();
    List<Model> models = new ArrayList<>();
    List<Integer> keptNumbers = new ArrayList<>();
    for (int input = 0; input < 2; input++) {
      // A merge keeps most documents, and the export of one partition few.
      int keptPercent = (seed + input) % 2 == 0 ? 80 : 10;
      Model model = generateModel(random, documentCount, averageLength);
      FieldLengths lengths = document -> model.lengths[document];
      StoredField field =
          writeField(
              createPermutation(IntStream.range(0, documentCount).boxed().toList(), documentCount),
              List.of(new FieldInput(0, new ModelTerms(model.terms), lengths)));
      verifyField(field, model, documentCount, random);
      for (int document = 0; document < documentCount; document++) {
        if (random.nextInt(100) < keptPercent) {
          keptNumbers.add(input * documentCount + document);
        }
      }
      models.add(model);
      inputs.add(new FieldInput(input, field, field));
    }
    Collections.shuffle(keptNumbers, random);
    DocumentPermutation permutation = createPermutation(keptNumbers, documentCount);
    Model expected = new Model(new TreeMap<>(), new int[2 * documentCount]);
    for (int input = 0; input < 2; input++) {
      addRenumbered(models.get(input), permutation.getNewNumbers(input), expected);
    }
    verifyField(writeField(permutation, inputs), expected, keptNumbers.size(), random);
    assertThat(segments.getLast().getMaxLaterPositionCount())
        .isPositive()
        .isEqualTo(
            expected.terms.values().stream()
                .mapToInt(
                    term ->
                        term.values().stream().mapToInt(positions -> positions.size() - 1).sum())
                .max()
                .orElseThrow());
  }

  @Test
  void damagedByteIsDetectedOrUnread() throws IOException {
    SplittableRandom random = new SplittableRandom(5);
    int documentCount = 7_000;
    Model model = generateModel(random, documentCount, 10);
    FieldLengths lengths = document -> model.lengths[document];
    StoredField field =
        writeField(
            createPermutation(IntStream.range(0, documentCount).boxed().toList(), documentCount),
            List.of(new FieldInput(0, new ModelTerms(model.terms), lengths)));
    int expectedHash = hashContent(field, documentCount);
    for (String extension : SegmentPostings.EXTENSIONS) {
      int detectedCount = 0;
      try (RandomAccessFile file =
          new RandomAccessFile(path.resolve("segment0." + extension).toFile(), "rw")) {
        for (int round = 0; round < 500; round++) {
          long offset = random.nextLong(file.length());
          int flippedBits = random.nextInt(1, 256);
          flipBits(file, offset, flippedBits);
          try {
            assertThat(hashContent(field, documentCount))
                .as("%s at %d", extension, offset)
                .isEqualTo(expectedHash);
          } catch (DamagedFileException e) {
            detectedCount++;
          }
          flipBits(file, offset, flippedBits);
        }
      }
      assertThat(detectedCount).isGreaterThan(400);
    }
  }

  private static void flipBits(RandomAccessFile file, long offset, int bits) throws IOException {
    file.seek(offset);
    int value = file.read();
    file.seek(offset);
    file.write(value ^ bits);
  }

  /** Reads every part of a field, through both indexes of its dictionary. */
  private static int hashContent(StoredField field, int documentCount) {
    int[] lengths = new int[documentCount];
    field.copyLengths(0, lengths, documentCount);
    List<Object> parts = new ArrayList<>(List.of(lengths));
    TermIterator iterator = field.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      TermPostings postings = field.findPostings(term);
      PostingsBuffer buffer = new PostingsBuffer(/* hasPositions= */ true);
      buffer.appendPostings(postings);
      ImpactTiers tiers = postings.getTiers(new Bm25(1, 1));
      int[] tierDocuments = new int[tiers.getDocumentCount()];
      if (tierDocuments.length > 0) {
        tiers.documents().get().copyTo(0, tierDocuments, 0, tierDocuments.length);
      }
      int[] probes = IntStream.range(0, documentCount / 50).map(i -> i * 50).toArray();
      int[] flags = new int[probes.length];
      postings.getDocuments().flagMembers(probes, probes.length, flags, Scratch.acquireForThread());
      Collections.addAll(
          parts,
          field.openIterator().seekCeiling(term),
          buffer.documents,
          buffer.firstPositions,
          buffer.repeatingDocuments,
          buffer.laterStarts,
          buffer.laterPositions,
          tierDocuments,
          flags);
    }
    return Arrays.deepHashCode(parts.toArray());
  }

  /** Selects documents of two inputs of {@code inputSize}, which are numbered consecutively. */
  private static DocumentPermutation createPermutation(List<Integer> numbers, int inputSize) {
    DocumentPermutation.Builder builder =
        new DocumentPermutation.Builder(new int[] {inputSize, inputSize}, numbers.size());
    numbers.forEach(number -> builder.addDocument(number / inputSize, number % inputSize));
    builder.finishOutput(numbers.size());
    return builder.build();
  }

  private StoredField writeField(DocumentPermutation permutation, List<FieldInput> inputs)
      throws IOException {
    try (FSDirectory directory = FSDirectory.open(path)) {
      String baseName = "segment" + segments.size();
      try (PostingsWriter writer =
          PostingsWriter.create(directory, baseName, permutation.getDocumentCount())) {
        new PostingsMerger(permutation, List.of(writer), StepRunner.createSerial(() -> {}))
            .mergeField(FIELD, inputs);
        writer.finish();
      }
      segments.add(SegmentPostings.open(directory, baseName, new DamageRecorder()));
      return segments.getLast().findField(FIELD);
    }
  }

  /** Half of the terms are spread evenly, and half lie in one run, as in a cluster. */
  private static Model generateModel(
      SplittableRandom random, int documentCount, int averageLength) {
    Model model =
        new Model(new TreeMap<>(), random.ints(documentCount, 1, 2 * averageLength).toArray());
    for (int term = 0; term < 4 * TERM_SIZES.length; term++) {
      int size = Math.min(TERM_SIZES[term % TERM_SIZES.length], documentCount / 2);
      int span = random.nextBoolean() ? documentCount : 2 * size;
      int start =
          random.nextBoolean() ? documentCount - span : random.nextInt(documentCount - span + 1);
      int maxPosition = 1 << random.nextInt(1, 31);
      SortedMap<Integer, List<Integer>> postings = new TreeMap<>();
      while (postings.size() < size) {
        int frequency = term % 2 == 0 && random.nextInt(4) == 0 ? random.nextInt(2, 5) : 1;
        postings.put(
            start + random.nextInt(span),
            random.ints(frequency, 0, maxPosition).sorted().boxed().toList());
      }
      model.terms.put(new BytesRef("t".repeat(random.nextInt(12)) + random.nextInt(8)), postings);
    }
    return model;
  }

  private static void addRenumbered(Model source, int[] numbers, Model target) {
    for (int document = 0; document < numbers.length; document++) {
      if (numbers[document] >= 0) {
        target.lengths[numbers[document]] = source.lengths[document];
      }
    }
    source.terms.forEach(
        (term, postings) ->
            postings.forEach(
                (document, positions) -> {
                  if (numbers[document] >= 0) {
                    target
                        .terms
                        .computeIfAbsent(term, _ -> new TreeMap<>())
                        .put(numbers[document], positions);
                  }
                }));
  }

  private static void verifyField(
      StoredField field, Model model, int maxDocument, SplittableRandom random) {
    assertThat(IntStream.range(0, maxDocument).map(field::get).toArray())
        .isEqualTo(Arrays.copyOf(model.lengths, maxDocument));
    TermIterator iterator = field.openIterator();
    model.terms.forEach(
        (term, expected) -> {
          assertThat(iterator.nextTerm()).isEqualTo(term);
          BytesRef absent = new BytesRef(term.utf8ToString() + "x");
          assertThat(field.findPostings(absent).getDocumentCount()).isZero();
          assertThat(field.openIterator().seekCeiling(term)).isEqualTo(term);
          assertThat(field.openIterator().seekCeiling(absent))
              .isEqualTo(model.terms.tailMap(absent).keySet().stream().findFirst().orElse(null));
          TermPostings postings =
              new TermLookup(new StoredField[] {null, field}, term).getPostings(1);
          assertThat(PositionLists.readPositions(postings)).isEqualTo(expected);
          int[] members = PositionLists.listMembers(postings.getDocuments());
          verifySet(postings.getDocuments(), members, maxDocument, random);
          verifySet(
              DocumentSet.fromSortedArray(members, members.length, maxDocument),
              members,
              maxDocument,
              random);
          verifyTiers(postings, expected, model.lengths);
        });
    assertThat(iterator.nextTerm()).isNull();
  }

  /** Probes members, their neighbors, and the documents that share their low 16 bits. */
  private static void verifySet(
      DocumentSet set, int[] members, int maxDocument, SplittableRandom random) {
    int[] offsets = {0, 0, 1, -1, 1 << 16, -(1 << 16), 37};
    int[] probes = new int[1000];
    Arrays.setAll(
        probes,
        i ->
            Math.floorMod(
                members[random.nextInt(members.length)] + offsets[i % offsets.length],
                maxDocument));
    int[] batchIndexes = new int[probes.length];
    int[] ranks = new int[probes.length];
    int memberCount =
        set.findRanks(probes, probes.length, batchIndexes, ranks, Scratch.acquireForThread());
    int[] flags = new int[probes.length];
    set.flagMembers(probes, probes.length, flags, Scratch.acquireForThread());
    int member = 0;
    for (int i = 0; i < probes.length; i++) {
      int index = Arrays.binarySearch(members, probes[i]);
      if (index >= 0) {
        assertThat(batchIndexes[member]).isEqualTo(i);
        assertThat(ranks[member++]).isEqualTo(index);
      }
      int rank = index >= 0 ? index : ~index;
      assertThat(flags[i]).isEqualTo(index >= 0 ? 1 : 0);
      int[] following = new int[Math.min(i % 11, members.length - rank)];
      set.copyMembers(probes[i], following, 0, following.length);
      assertThat(following).isEqualTo(Arrays.copyOfRange(members, rank, rank + following.length));
    }
    assertThat(memberCount).isEqualTo(member);
    verifyBlocks(set, members, maxDocument, random);
  }

  /** Reads random blocks as lists and as words. */
  private static void verifyBlocks(
      DocumentSet set, int[] members, int maxDocument, SplittableRandom random) {
    long[] selected = BlockSet.createWords(maxDocument);
    Arrays.setAll(selected, _ -> random.nextLong());
    int[] expected =
        Arrays.stream(members)
            .filter(
                member ->
                    (selected[BlockSet.getBlock(member) >>> 6] >>> BlockSet.getBlock(member) & 1)
                        != 0)
            .toArray();
    BlockSet blocks = BlockSet.coverLeaf(maxDocument).intersect(BlockSet.fromWords(selected));
    Scratch scratch = Scratch.acquireForThread();
    IntArrayList actual = new IntArrayList();
    BlockSet sparse = blocks.intersect(set.getBlocks()).subtract(set.getDenseBlocks());
    set.scanBlocks(
        sparse,
        scratch,
        (documents, count) -> actual.addElements(actual.size(), documents, 0, count));
    addWordMembers(set, blocks.intersect(set.getDenseBlocks()), actual);
    assertThat(actual.intStream().sorted().toArray()).isEqualTo(expected);
    actual.clear();
    addWordMembers(set, blocks, actual);
    assertThat(actual.toIntArray()).isEqualTo(expected);
  }

  private static void addWordMembers(DocumentSet set, BlockSet blocks, IntArrayList members) {
    for (Window window = new Window(blocks); window.moveToNext(); ) {
      long[] words = new long[Scratch.BATCH_SIZE];
      set.orWords(window, words, Scratch.acquireForThread());
      BitSet.valueOf(words).stream().map(window::getDocument).forEach(members::add);
    }
  }

  /** Each bound must hold for all documents in no earlier tier, under another average length. */
  private static void verifyTiers(
      TermPostings postings, SortedMap<Integer, List<Integer>> expected, int[] lengths) {
    Bm25 bm25 = new Bm25(10, 1500);
    ImpactTiers tiers = postings.getTiers(bm25);
    Map<Integer, List<Integer>> remaining = new HashMap<>(expected);
    for (int tier = 0; tier <= tiers.getTierCount(); tier++) {
      float maxSaturation = 0;
      for (Map.Entry<Integer, List<Integer>> entry : remaining.entrySet()) {
        int norm = Bm25.encodeLength(lengths[entry.getKey()]);
        maxSaturation =
            Math.max(maxSaturation, bm25.computeSaturation((float) entry.getValue().size(), norm));
      }
      assertThat(maxSaturation)
          .isLessThanOrEqualTo(
              tiers.maxSaturations()[tier] * bm25.getSaturationBoundFactor(tiers.averageLength()));
      int end = tiers.tierStarts()[Math.min(tier + 1, tiers.getTierCount())];
      for (int i = tiers.tierStarts()[tier]; i < end; i++) {
        assertThat(remaining.remove(tiers.documents().get().get(i))).isNotNull();
      }
    }
  }

  /** The terms of a model, as far as a writer reads them. */
  private record ModelTerms(SortedMap<BytesRef, SortedMap<Integer, List<Integer>>> terms)
      implements FieldTerms {
    @Override
    public boolean hasPositions() {
      return true;
    }

    @Override
    public TermIterator openIterator() {
      Iterator<BytesRef> remaining = terms.keySet().iterator();
      return new TermIterator() {
        private BytesRef term;

        @Override
        public BytesRef nextTerm() {
          term = remaining.hasNext() ? remaining.next() : null;
          return term;
        }

        @Override
        public void readPostings(PostingsBuffer target) {
          target.reserveDocuments(terms.get(term).size());
          terms
              .get(term)
              .forEach(
                  (document, positions) -> {
                    target.appendDocument(document, positions.getFirst());
                    for (int i = 1; i < positions.size(); i++) {
                      target.appendLaterPosition(positions.get(i), i == 1);
                    }
                  });
        }

        @Override
        public boolean seekExact(BytesRef target) {
          throw new UnsupportedOperationException();
        }

        @Override
        public BytesRef seekCeiling(BytesRef target) {
          throw new UnsupportedOperationException();
        }

        @Override
        public TermPostings openPostings() {
          throw new UnsupportedOperationException();
        }
      };
    }
  }
}
