package com.kavra.search.server.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.search.ScrollCursor.HitKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests of several searches, while the index changes after each. */
final class SearchSequenceTest {
  private final List<Long> searchedIndexIds = new ArrayList<>();
  private IntToLongFunction indexIdBySearchNumber = _ -> 1;
  private IntUnaryOperator hitCountBySearchNumber = _ -> 20;
  private String idPrefix = "";

  @Test
  void firstPageStartsAgainOnTheIndexThatTakesOverTheName() {
    indexIdBySearchNumber = number -> number == 0 ? 1 : 2;

    ScrollCursor.Page page = fetchFirstSortedPage();

    assertThat(searchedIndexIds).containsExactly(1L, 2L, 2L, 2L);
    assertThat(page.next().indices().indices())
        .containsExactly(new PinnedIndices.Index("listings", new IndexId(2)));
  }

  @Test
  void firstPageWithIgnoreUnavailableOmitsAnIndexThatIsDeletedMeanwhile() {
    ScrollCursor cursor =
        ScrollCursor.create(ParsedSearch.parse("{\"sort\":\"price\"}".getBytes(UTF_8)));
    SearchSequence.Searcher searcher =
        (target, searchFactory) ->
            completedFuture(target)
                .thenApply(
                    _ ->
                        searchedIndexIds.isEmpty()
                            ? runSearch(target, searchFactory.get())
                            : new SearchResponse(
                                target.resolveIndices(ClusterMap.EMPTY),
                                0,
                                new TotalHits(0, true),
                                Float.NaN,
                                List.of(),
                                List.of(),
                                Map.of(),
                                null));

    ScrollCursor.Page page =
        SearchSequence.runWithRestarts(
                searcher,
                new IndexSelector("listings", /* ignoreUnavailable= */ true),
                cursor::fetchPage)
            .join();

    assertThat(searchedIndexIds).containsExactly(1L);
    assertThat(page.response().totalHits()).isEqualTo(new TotalHits(0, true));
  }

  @Test
  void restartsAreBounded() {
    indexIdBySearchNumber = number -> number;

    assertThatThrownBy(this::fetchFirstSortedPage).hasMessageContaining("each of 9 attempts");
  }

  @Test
  void sortedScrollStartsWhileDocumentsAreAdded() {
    hitCountBySearchNumber = number -> 6000 + 100 * number;

    assertThat(fetchFirstSortedPage().next().totalHitCount()).isEqualTo(6100);
  }

  @Test
  void scrollIdIsRefusedUnlessItCanBeSentBack() {
    ScrollCursor cursor = fetchFirstSortedPage().next();
    SplittableRandom random = new SplittableRandom(1);
    List<HitKey> keys =
        Stream.generate(
                () -> new HitKey(0, new UUID(random.nextLong(), random.nextLong()).toString()))
            .limit(350_000)
            .toList();
    Function<List<HitKey>, String> encoder =
        hits ->
            ScrollIds.encodeCursor(
                new ScrollCursor(
                    cursor.indices(),
                    cursor.body(),
                    List.of(0),
                    hits.size(),
                    hits,
                    cursor.nowMillis(),
                    null,
                    null),
                /* isFirstId= */ true);

    String id = encoder.apply(keys.subList(0, 250_000));

    assertThat(id.length()).isLessThan(ScrollIds.MAX_BODY_BYTES);
    assertThat(
            ScrollIds.decodeCursor(id, MemoryBudget.createUnlimited().openAccount())
                .remainingHits())
        .isEqualTo(keys.subList(0, 250_000));
    assertThatThrownBy(() -> encoder.apply(keys))
        .hasMessageContaining("the scroll id for 350000 hits");
  }

  @Test
  void scrollAcceptsAQueryAtTheLimitsOfClausesAndDepth() {
    String leaf = "{\"match_all\":{}}";
    int boolCount = QueryParser.MAX_DEPTH - 1;
    String query =
        "{\"bool\":{\"must\":[".repeat(boolCount)
            + String.join(",", Collections.nCopies(QueryParser.MAX_CLAUSE_COUNT - boolCount, leaf))
            + "]}}".repeat(boolCount);

    assertThat(
            fetchFirstPage("{\"sort\":\"price\",\"query\":" + query + "}").next().totalHitCount())
        .isEqualTo(20);
  }

  @Test
  void scrollAcceptsAQueryAtTheLimitsOfJson() {
    String ids = "{\"ids\":{\"values\":" + Collections.nCopies(59_988, 1) + "}}";
    List<String> queries =
        List.of(
            "{\"term\":{\"a\":\"" + "x".repeat(SearchRequestParser.MAX_BODY_BYTES - 50) + "\"}}",
            "{\"bool\":{\"should\":" + Collections.nCopies(5, ids) + "}}",
            "{\"function_score\":{\"functions\":[{\"weight\":2,\"filter\":".repeat(24)
                + "{\"match_all\":{}}"
                + "}]}}".repeat(24));

    assertThat(
            queries.stream()
                .map(query -> fetchFirstPage("{\"sort\":\"price\",\"query\":" + query + "}").next())
                .map(cursor -> ScrollIds.encodeCursor(cursor, /* isFirstId= */ true))
                .map(
                    id ->
                        ScrollIds.decodeCursor(id, MemoryBudget.createUnlimited().openAccount())
                            .totalHitCount()))
        .containsExactly(20L, 20L, 20L);
  }

  @Test
  void sortedPageHoldsMoreIdBytesThanASearchBody() {
    hitCountBySearchNumber = _ -> 10_000;
    idPrefix = "\t".repeat(500);

    ScrollCursor.Page page = fetchFirstPage("{\"sort\":\"price\",\"size\":10000}");

    assertThat(page.next().totalHitCount()).isEqualTo(10_000);
    assertThat(page.next().remainingHits()).isEmpty();
  }

  @Test
  void scrollContinuesWithoutAPointInTimeThatTimesOut() {
    ScrollCursor cursor = fetchFirstPage("{\"sort\":\"_id\"}").next();
    SearchSequence pinnedSearches =
        new SearchSequence(
            (_, _) ->
                CompletableFuture.failedFuture(
                    new KavraException(ErrorType.SEARCH_TIMEOUT, "node-2 is paused")),
            () -> "listings");
    SearchSequence currentSearches =
        new SearchSequence(
            (target, searchFactory) -> completedFuture(runSearch(target, searchFactory.get())),
            () -> "listings");

    assertThat(
            new PointInTimeScroll(cursor, pinnedSearches, currentSearches)
                .fetchPage()
                .join()
                .response()
                .hits())
        .isNotEmpty();
  }

  private ScrollCursor.Page fetchFirstSortedPage() {
    return fetchFirstPage("{\"sort\":\"price\"}");
  }

  private ScrollCursor.Page fetchFirstPage(String body) {
    ScrollCursor cursor = ScrollCursor.create(ParsedSearch.parse(body.getBytes(UTF_8)));
    return SearchSequence.runWithRestarts(
            (target, searchFactory) ->
                completedFuture(target).thenApply(_ -> runSearch(target, searchFactory.get())),
            () -> "listings",
            cursor::fetchPage)
        .join();
  }

  private SearchResponse runSearch(IndexTarget target, ParsedSearch search) {
    IndexId id = new IndexId(indexIdBySearchNumber.applyAsLong(searchedIndexIds.size()));
    int hitCount = hitCountBySearchNumber.applyAsInt(searchedIndexIds.size());
    IndexMetadata index =
        IndexMetadata.create(id, "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY)
            .asOpen(List.of());
    List<IndexMetadata> indices =
        target.resolveIndices(
            ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(index))));
    searchedIndexIds.add(id.value());
    RankedHit rank = new RankedHit(0, 0, Float.NaN, 0, id, List.of(new SortValue.OfLong(0)));
    List<SearchResponse.Hit> hits =
        IntStream.range(0, Math.min(hitCount, search.request().size()))
            .mapToObj(
                number ->
                    new SearchResponse.Hit(
                        index.name(),
                        WriteCondition.PRIMARY_TERM,
                        rank,
                        new FetchedDocument(idPrefix + number, 1, 0, null, Map.of())))
            .toList();
    return new SearchResponse(
        indices, 1, new TotalHits(hitCount, true), Float.NaN, hits, List.of(), Map.of(), null);
  }
}
