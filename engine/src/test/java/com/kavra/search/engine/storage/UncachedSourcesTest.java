package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.PageCache;
import com.kavra.search.scheduler.TimeSlice;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sources that the page cache lacks are read by other threads than search workers. */
final class UncachedSourcesTest {
  private static final int DOCUMENT_COUNT = 200;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "1; '_source':true",
        "100; '_source':true",
        "100; '_source':false",
        "100; '_source':false,'sort':'_id'",
        "1; '_source':false,'query':{'nested':{'path':'offers','query':{'match_all':{}},'inner_hits':{}}}"
      })
  void searchTakesNoPageFaults(int idPrefixLength, String searchMembers) throws IOException {
    String prefix = "i".repeat(idPrefixLength);
    try (EngineHarness harness = loadDocuments(prefix)) {
      List<String> expected = fetchAll(harness, searchMembers);
      reopenAndEvictSources(harness);
      long faultCount = readMajorFaultCount();

      List<String> fetched = fetchAll(harness, searchMembers);

      assertThat(readMajorFaultCount() - faultCount).isLessThan(DOCUMENT_COUNT / 10);
      assertThat(fetched).hasSize(DOCUMENT_COUNT).isEqualTo(expected);
      assertThat(harness.getEngine().hasUncachedSources()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"1; {\"title\":\"new\"}", "100; {\"stock\":2}"})
  void writerReadsTheSourcesOfAnEntryTogether(int idPrefixLength, String patch) throws IOException {
    String prefix = "i".repeat(idPrefixLength);
    try (EngineHarness harness = loadDocuments(prefix)) {
      List<WriteOperation> updates =
          IntStream.range(1, DOCUMENT_COUNT)
              .mapToObj(
                  number -> EngineHarness.createUpdate(harness.getSchema(), prefix + number, patch))
              .toList();
      reopenAndEvictSources(harness);
      long faultCount = readMajorFaultCount();

      assertThat(harness.applyEntry(updates, new WriteBudget(Long.MAX_VALUE, Long.MAX_VALUE)))
          .containsOnly(true);

      // A wait for a read that has already started is no major fault.
      assertThat(readMajorFaultCount() - faultCount).isLessThan(DOCUMENT_COUNT / 10);
      assertThat(harness.getSource(prefix + 7)).contains(patch.substring(1, patch.length() - 1));
    }
  }

  @Test
  void hitIsCachedOnlyOnceItsSourceWasLoaded() throws IOException {
    try (EngineHarness harness = loadDocuments("i")) {
      reopenAndEvictSources(harness);
      EngineSnapshot snapshot = harness.getEngine().createSnapshot();
      DocumentAddress hit = new DocumentAddress(0, DOCUMENT_COUNT / 2);

      assertThat(snapshot.isHitCached(hit, /* includesSource= */ true)).isFalse();
      snapshot.loadHits(List.of(hit), /* includesSources= */ true).join();
      assertThat(snapshot.isHitCached(hit, /* includesSource= */ true)).isTrue();

      snapshot.release();
    }
  }

  @Test
  void documentStatesOfAMoveAreReadTogether() throws IOException {
    try (EngineHarness harness = loadDocuments("")) {
      List<String> ids = IntStream.range(0, DOCUMENT_COUNT).mapToObj(Integer::toString).toList();
      List<String> expected = ids.stream().map(harness::getSource).toList();
      reopenAndEvictSources(harness);
      long faultCount = readMajorFaultCount();

      harness.getEngine().loadSources(ids);

      assertThat(ids.stream().map(harness::getSource)).containsExactlyElementsOf(expected);
      assertThat(readMajorFaultCount() - faultCount).isLessThan(DOCUMENT_COUNT / 10);
    }
  }

  @Test
  void digestReadsSourcesTogether() throws IOException {
    try (EngineHarness harness = loadDocuments("")) {
      ContentDigest expected = harness.await(harness.getEngine().computeDigest());
      reopenAndEvictSources(harness);
      long faultCount = readMajorFaultCount();

      assertThat(harness.await(harness.getEngine().computeDigest())).isEqualTo(expected);

      assertThat(readMajorFaultCount() - faultCount).isLessThan(DOCUMENT_COUNT / 10);
    }
  }

  private EngineHarness loadDocuments(String idPrefix) throws IOException {
    EngineHarness harness =
        new EngineHarness(directory, EngineHarness.createSettings(DOCUMENT_COUNT));
    harness.extendMapping(
        "{\"properties\":{\"offers\":{\"type\":\"nested\",\"properties\":{\"size\":{\"type\":\"long\"}}}}}");
    SplittableRandom random = new SplittableRandom(1);
    byte[] attachment = new byte[4_000];
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      random.nextBytes(attachment);
      harness.index(
          idPrefix + number,
          "{\"stock\":1,\"offers\":[{\"size\":1}],\"attachment\":\"%s\"}"
              .formatted(Base64.getEncoder().encodeToString(attachment)));
    }
    harness.runAllTasks();
    return harness;
  }

  /** The kernel evicts no page that is mapped, hence the restart. */
  private static void reopenAndEvictSources(EngineHarness harness) throws IOException {
    Path checkpoint = harness.writeCheckpoint();
    harness.reopen(checkpoint);
    harness.runAllTasks();
    Path sources = checkpoint.resolve("0.source0");
    PageCache.releaseRange(sources, 0, Files.size(sources));
    try (FileChannel channel = FileChannel.open(sources);
        Arena arena = Arena.ofConfined()) {
      assumeTrue(
          !channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded(),
          "the file system evicts no pages");
    }
  }

  private static List<String> fetchAll(EngineHarness harness, String searchMembers) {
    SnapshotSearcher searcher = new LeafSearcher(SearchCache.createDefault());
    String json = "{'size':%d,%s}".formatted(DOCUMENT_COUNT, searchMembers).replace('\'', '"');
    CompiledSearch search =
        CompiledSearch.compile(
            SearchRequestParser.parse(json.getBytes(UTF_8)),
            new IndexId(0),
            harness.getSchema(),
            0);
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    SearchScope scope = new SearchScope(SearchScope.ALL_PARTITIONS, 0, true, DOCUMENT_COUNT, null);
    List<RankedHit> hits =
        searcher.startSearch(search, new long[0], snapshot, scope).runToCompletion().hits();
    ResumableTask<List<FetchedDocument>> fetch = searcher.startFetch(search, snapshot, hits);
    SuspendingSlice slice = new SuspendingSlice();
    while (!fetch.run(slice)) {
      slice.awaitEvent();
    }
    List<FetchedDocument> documents =
        search.hasHitDetails()
            ? searcher
                .startHitDetails(search, new long[0], snapshot, hits, fetch.getResult())
                .runToCompletion()
            : fetch.getResult();
    snapshot.release();
    return documents.stream()
        .map(document -> document.id() + Arrays.hashCode(document.source()))
        .toList();
  }

  private static long readMajorFaultCount() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Long.parseLong(
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')'))).get(10));
  }

  private static final class SuspendingSlice implements TimeSlice {
    private CompletableFuture<?> awaitedEvent;

    @Override
    public boolean isExpired() {
      return awaitedEvent != null;
    }

    @Override
    public void suspendUntil(CompletableFuture<?> event) {
      awaitedEvent = event;
    }

    void awaitEvent() {
      awaitedEvent.join();
      awaitedEvent = null;
    }
  }
}
