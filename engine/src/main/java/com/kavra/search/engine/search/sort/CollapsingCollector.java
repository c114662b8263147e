package com.kavra.search.engine.search.sort;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first hit of each of the first groups, where a group has the documents with one
 * lowest value in a field. That value is the hit's last sort value. Not thread-safe.
 *
 * <p>The first hit of the last group is a threshold like that of {@link TopHits}, so a collapsed
 * search skips the same kinds of documents.
 */
public final class CollapsingCollector implements HitCollector {
  /** The entries of a group in the maps. */
  private static final long GROUP_BYTES = 256;

  private final SortPlan plan;
  private final FieldMapping field;
  private final int limit;
  private final IndexId indexId;
  private final TreeSet<RankedHit> hits;
  private final Map<SortValue, RankedHit> hitsByGroup = new HashMap<>();
  private final IdentityHashMap<RankedHit, SortValue> groupsByHit = new IdentityHashMap<>();

  /**
   * By the id of a group in the current leaf, a hit that it has had. That rejects most of the
   * group's documents without a look at their value.
   */
  private final Long2ObjectOpenHashMap<KeyedHit> knownHits = new Long2ObjectOpenHashMap<>();

  private @Nullable HitReader reader;
  private @Nullable GroupReader groups;
  private long threshold = Long.MAX_VALUE;
  private long afterKey = Long.MIN_VALUE;

  private record KeyedHit(long key, RankedHit hit) {}

  public CollapsingCollector(SortPlan plan, FieldMapping field, int limit, IndexId indexId) {
    this.plan = plan;
    this.field = field;
    this.limit = limit;
    this.indexId = indexId;
    this.hits = new TreeSet<>(plan::compareHits);
  }

  /** Returns the field called {@code name}, or throws a 400 if hits cannot be collapsed on it. */
  public static FieldMapping resolveField(Mapping mapping, String name) {
    FieldMapping field = mapping.findField(name);
    if (field == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "no mapping found for `%s` in order to collapse on", name);
    }
    field.checkSortable();
    if (field.type() == FieldType.DATE || field.type() == FieldType.BOOLEAN) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[collapse] needs a keyword or a number, but field [%s] is a %s", name, field.type());
    }
    return field;
  }

  @Override
  public void startLeaf(LeafContext context) {
    reader = new HitReader(plan, indexId, 0, context);
    groups = GroupReader.openLeaf(field, context);
    knownHits.clear();
    threshold = hits.size() == limit ? reader.computeKey(hits.getLast()) : Long.MAX_VALUE;
    if (!plan.searchAfter().isEmpty()) {
      afterKey = reader.computeKey(plan.searchAfter().getFirst());
    }
  }

  @Override
  public int getLimit() {
    return limit;
  }

  @Override
  public long getLowestKey() {
    return afterKey;
  }

  @Override
  public long getThreshold() {
    return threshold;
  }

  @Override
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    requireNonNull(reader).computeKeys(documents, count, scores, keys);
  }

  @Override
  public void collectHits(int[] documents, long[] keys, float[] scores, int count) {
    for (int i = 0; i < count; i++) {
      if (keys[i] <= threshold && isAfterStart(documents[i], keys[i], scores[i])) {
        collectHit(
            requireNonNull(reader), requireNonNull(groups), documents[i], keys[i], scores[i]);
      }
    }
  }

  private boolean isAfterStart(int document, long key, float score) {
    return key > afterKey
        || plan.searchAfter().isEmpty()
        || (key == afterKey
            && requireNonNull(reader).isAfter(document, score, plan.searchAfter().getFirst()));
  }

  @Override
  public List<RankedHit> finish() {
    return hits.stream()
        .map(hit -> hit.appendSortValue(requireNonNull(groupsByHit.get(hit))))
        .toList();
  }

  private void collectHit(
      HitReader reader, GroupReader groups, int document, long key, float score) {
    long groupId = groups.idReader().applyAsLong(document);
    KeyedHit known = knownHits.get(groupId);
    if (known != null
        && (key == known.key()
            ? !reader.winsTie(document, score, known.hit())
            : key > known.key())) {
      return;
    }
    if (key == threshold
        && hits.size() == limit
        && !reader.winsTie(document, score, hits.getLast())) {
      return;
    }
    SortValue group = groups.valueReader().apply(document);
    RankedHit hit = reader.createHit(document, score);
    RankedHit first = hitsByGroup.get(group);
    if (first == null || plan.compareHits(hit, first) < 0) {
      replaceHit(first != null || hits.size() < limit ? first : hits.getLast(), hit, group);
      threshold = hits.size() == limit ? reader.computeKey(hits.getLast()) : threshold;
      first = hit;
    } else {
      CurrentTask.releaseMemory(hit.estimateMemoryBytes());
    }
    if (knownHits.size() > 4 * limit + 64) {
      knownHits.clear();
    }
    if (groupId != NumericColumn.ABSENT) {
      knownHits.put(groupId, new KeyedHit(reader.computeKey(first), first));
    }
  }

  private void replaceHit(@Nullable RankedHit removed, RankedHit added, SortValue group) {
    if (removed != null) {
      SortValue removedGroup = requireNonNull(groupsByHit.remove(removed));
      hits.remove(removed);
      hitsByGroup.remove(removedGroup);
      CurrentTask.releaseMemory(
          GROUP_BYTES + removed.estimateMemoryBytes() + removedGroup.estimateMemoryBytes());
    }
    CurrentTask.reserveMemory(GROUP_BYTES + group.estimateMemoryBytes());
    hits.add(added);
    hitsByGroup.put(group, added);
    groupsByHit.put(added, group);
  }
}
