package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.fields.FieldRenderer;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.NestedContent;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.HitReader;
import com.kavra.search.engine.search.sort.HitSelection;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds their inner hits and matched queries to fetched documents, from the snapshot of the search.
 */
final class InnerHitsTask implements ResumableTask<List<FetchedDocument>> {
  private static final long RESULT_BYTES = 160;

  private final CompiledSearch search;
  private final TermWeight[] weights;
  private final CacheSession session;
  private final List<RankedHit> hits;
  private final List<FetchedDocument> documents;
  private final Map<Integer, HitDetails> detailsByLeaf = new HashMap<>();
  private int hitIndex;

  /** A plan in one leaf. */
  private record Selector(
      InnerHitsPlan plan,
      Leaf leaf,
      ElementJoin join,
      Scorer scorer,
      HitReader reader,
      FieldRenderer.@Nullable LeafRenderer renderer,
      HitDetails details) {}

  /** What is added to the hits of one level in one leaf. */
  private record HitDetails(List<Selector> selectors, NamedPlans.Matchers namedQueries) {}

  InnerHitsTask(
      CompiledSearch search,
      TermWeight[] weights,
      CacheSession session,
      List<RankedHit> hits,
      List<FetchedDocument> documents) {
    this.search = search;
    this.weights = weights;
    this.session = session;
    this.hits = hits;
    this.documents = new ArrayList<>(documents);
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    while (hitIndex < hits.size()) {
      long address = hits.get(hitIndex).address();
      if (search.getContent(address).level().equals(NestedLevels.ROOT)) {
        HitDetails details =
            detailsByLeaf.computeIfAbsent(
                TopHits.getLeafIndex(address), leafIndex -> bindLeaf(leafIndex, scratch));
        documents.set(
            hitIndex,
            addDetails(details, TopHits.getDocument(address), documents.get(hitIndex), scratch));
      }
      hitIndex++;
      if (slice.isExpired()) {
        break;
      }
    }
    return hitIndex == hits.size();
  }

  @Override
  public List<FetchedDocument> getResult() {
    return documents;
  }

  private HitDetails bindLeaf(int leafIndex, Scratch scratch) {
    LeafContext context = session.openLeaf(leafIndex);
    context.resumeLoading(TimeSlice.PREEMPTIBLE, scratch);
    return bindPlans(
        search.getInnerHits(),
        search.getNamedQueries(),
        LeafBinder.createForHits(context, weights));
  }

  private HitDetails bindPlans(
      List<InnerHitsPlan> plans, NamedPlans namedQueries, LeafBinder parent) {
    List<Selector> selectors = new ArrayList<>();
    for (InnerHitsPlan plan : plans) {
      LeafBinder binder = parent.openLevel(plan.content().level());
      LeafContext context = binder.getContext();
      FieldRenderer fields = plan.content().fields();
      selectors.add(
          new Selector(
              plan,
              context.getLeaf(),
              binder.joinFrom(parent),
              context.getLeaf().getMaxDocument() == 0
                  ? ConstantScorer.EMPTY
                  : binder.bindScorer(plan.query(), Matcher.ALL),
              new HitReader(plan.sort(), search.getIndexId(), 0, context),
              fields == null ? null : fields.openLeaf(context),
              bindPlans(plan.children(), plan.namedQueries(), binder)));
    }
    return new HitDetails(selectors, namedQueries.bindLeaf(parent));
  }

  private static FetchedDocument addDetails(
      HitDetails details, int parent, FetchedDocument fetched, Scratch scratch) {
    return details
        .namedQueries()
        .addMatchedQueries(fetched, parent, scratch)
        .withNestedContent(
            new NestedContent(
                fetched.nested().element(),
                details.selectors().stream()
                    .map(selector -> selectHits(selector, parent, scratch))
                    .toList()));
  }

  private static NestedContent.InnerHits selectHits(
      Selector selector, int parent, Scratch scratch) {
    InnerHitsPlan plan = selector.plan();
    SearchRequest options = plan.content().options();
    CurrentTask.reserveMemory(RESULT_BYTES + plan.name().length());
    HitSelection selection = new HitSelection(plan.sort(), options.from() + options.size());
    float[] scores = scratch.borrowFloats();
    long[] keys = scratch.borrowLongs();
    selector
        .join()
        .visitElements(
            new int[] {parent},
            1,
            scratch,
            (elements, _, count) -> {
              selector.scorer().score(elements, count, scores, scratch);
              selector.reader().computeKeys(elements, count, scores, keys);
              for (int i = 0; i < count; i++) {
                if (scores[i] != Scorer.NO_MATCH) {
                  selection.addHit(selector.reader(), elements[i], keys[i], scores[i]);
                }
              }
            });
    scratch.release(keys);
    scratch.release(scores);
    List<RankedHit> page = selection.getHits().stream().skip(options.from()).toList();
    List<FetchedDocument> pageDocuments = new ArrayList<>(page.size());
    for (RankedHit hit : page) {
      int element = TopHits.getDocument(hit.address());
      FetchedDocument document =
          plan.content().fetchDocument(selector.leaf(), element, selector.renderer());
      CurrentTask.reserveMemory(document.estimateMemoryBytes());
      CurrentTask.pollPreemption();
      pageDocuments.add(addDetails(selector.details(), element, document, scratch));
    }
    return new NestedContent.InnerHits(
        plan.name(), (int) selection.getHitCount(), selection.getMaxScore(), page, pageDocuments);
  }
}
