package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * Splits a page of hits by where their documents are, and puts the documents back in page order.
 */
final class HitGroups {
  private final List<RankedHit> hits;
  private final ToIntFunction<RankedHit> getSource;
  private final Map<Integer, List<RankedHit>> hitsBySource = new LinkedHashMap<>();

  HitGroups(List<RankedHit> hits, ToIntFunction<RankedHit> getSource) {
    this.hits = hits;
    this.getSource = getSource;
    for (RankedHit hit : hits) {
      hitsBySource.computeIfAbsent(getSource.applyAsInt(hit), _ -> new ArrayList<>()).add(hit);
    }
  }

  /** Calls {@code fetcher} with each source and its hits, and completes when all have answered. */
  CompletableFuture<List<FetchedDocument>> fetchAll(
      BiFunction<Integer, List<RankedHit>, CompletableFuture<List<FetchedDocument>>> fetcher) {
    List<CompletableFuture<List<FetchedDocument>>> fetches = new ArrayList<>(hitsBySource.size());
    hitsBySource.forEach((source, sourceHits) -> fetches.add(fetcher.apply(source, sourceHits)));
    return Futures.collectAll(fetches).thenApply(this::interleaveDocuments);
  }

  private List<FetchedDocument> interleaveDocuments(List<List<FetchedDocument>> groups) {
    Map<Integer, Iterator<FetchedDocument>> documentsBySource = new LinkedHashMap<>();
    for (Integer source : hitsBySource.keySet()) {
      documentsBySource.put(source, groups.get(documentsBySource.size()).iterator());
    }
    List<FetchedDocument> documents = new ArrayList<>(hits.size());
    for (RankedHit hit : hits) {
      documents.add(requireNonNull(documentsBySource.get(getSource.applyAsInt(hit))).next());
    }
    return documents;
  }
}
