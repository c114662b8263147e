package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge with helper threads writes the segment that a merge on one thread does. */
final class ParallelMergeTest {
  /** Several blocks of postings, so that each helper classifies a part of a segment. */
  private static final int DOCUMENT_COUNT = 300_000;

  @TempDir Path directory;

  @Test
  void helpersChangeNeitherTheOrderNorTheContent() throws Exception {
    Path checkpoint = writeUnorderedSegments();
    EngineSettings parallel =
        createSettings(/* chunkDocumentCount= */ 1_000, /* minClusteredCount= */ 1);
    EngineSettings serial =
        createSettings(/* chunkDocumentCount= */ 50_000, /* minClusteredCount= */ 1);
    assertThat(parallel.getHelperCount(DOCUMENT_COUNT)).isPositive();
    assertThat(serial.getHelperCount(DOCUMENT_COUNT)).isZero();

    assertThat(mergeAndHash(checkpoint, parallel)).isEqualTo(mergeAndHash(checkpoint, serial));
  }

  private Path writeUnorderedSegments() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (EngineHarness harness =
        new EngineHarness(directory, createSettings(DOCUMENT_COUNT / 3, Integer.MAX_VALUE))) {
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        int topic = random.nextInt(20);
        String title =
            random
                .ints(random.nextInt(1, 7), 0, 1 << random.nextInt(1, 12))
                .mapToObj(word -> "t" + topic + "w" + word)
                .collect(Collectors.joining(" "));
        harness.index(
            Integer.toString(number),
            "{\"title\":\"%s\",\"brand\":\"b%d\",\"stock\":%d}"
                .formatted(title, topic % 3, random.nextInt()));
        harness.runAllTasks();
      }
      random
          .ints(300, 0, DOCUMENT_COUNT)
          .forEach(number -> harness.apply(EngineHarness.createDelete(Integer.toString(number))));
      return harness.writeCheckpoint();
    }
  }

  private HashCode mergeAndHash(Path checkpoint, EngineSettings settings) throws Exception {
    BlockingQueue<Runnable> writerTasks = new LinkedBlockingQueue<>();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        ShardEngine engine =
            new LeafEngineFactory(threads, threads, threads, settings)
                .open(
                    Files.createTempDirectory(directory, "working"),
                    checkpoint,
                    EngineHarness.SCHEMA,
                    writerTasks::add,
                    () -> {})) {
      engine.createSnapshot().release();
      assertThat(engine.getStatistics().pendingMergeCount()).isPositive();
      while (engine.getStatistics().pendingMergeCount() > 0) {
        writerTasks.take().run();
      }
      EngineSnapshot snapshot = engine.createSnapshot();
      assertThat(snapshot.getLiveDocumentCount())
          .isEqualTo(snapshot.getLeaves().getFirst().getMaxDocument());
      HashCode hash = hashLeaf(snapshot.getLeaves().getFirst());
      snapshot.release();
      return hash;
    }
  }

  private static HashCode hashLeaf(Leaf leaf) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    NumericColumn stock = leaf.getColumn("stock");
    for (int document = 0; document < leaf.getLiveDocumentCount(); document++) {
      hasher
          .putUnencodedChars(leaf.getId(document))
          .putBytes(leaf.getSource(document))
          .putLong(leaf.getTieKey(document))
          .putLong(leaf.getSequenceNumber(document))
          .putLong(stock.getValues(document)[0])
          .putInt(leaf.getFieldLengths("title").get(document));
    }
    for (String field : List.of("title", "brand")) {
      TermIterator terms = leaf.getTerms(field).openIterator();
      for (BytesRef term = terms.nextTerm(); term != null; term = terms.nextTerm()) {
        hasher.putBytes(term.bytes, term.offset, term.length);
        TermPostings postings = leaf.getTerms(field).findPostings(term);
        int[] documents = new int[postings.getDocumentCount()];
        postings.getDocuments().copyMembers(0, documents, 0, documents.length);
        hasher.putInt(Arrays.hashCode(documents));
        if (leaf.getTerms(field).hasPositions()) {
          postings.visitOccurrences(
              (document, position) -> hasher.putInt(document).putInt(position));
        }
      }
    }
    return hasher.hash();
  }

  private static EngineSettings createSettings(int chunkDocumentCount, int minClusteredCount) {
    return new EngineSettings(
        chunkDocumentCount,
        1 << 27,
        Duration.ZERO,
        1 << 28,
        16,
        16,
        0.3,
        minClusteredCount,
        1 << 30);
  }
}
