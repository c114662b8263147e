package com.kavra.search.engine.search.statistics;

import com.kavra.search.engine.search.plan.StatisticsKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;

/**
 * The counts of a list of {@link StatisticsKey}s over some documents. Those of disjoint documents
 * add up.
 *
 * @param values parallel to the keys; 0 for an absent term and for a fuzzy key
 * @param fuzzyTerms the frequencies of the terms that match a fuzzy key
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record KeyCounts(long[] values, CountTable fuzzyTerms) {
  /** Returns the counts of {@code keys} in {@code table}. */
  public static KeyCounts fromTable(List<StatisticsKey> keys, CountTable table) {
    long[] values = new long[keys.size()];
    boolean hasFuzzyKey = false;
    for (int i = 0; i < values.length; i++) {
      hasFuzzyKey |= keys.get(i).fuzzyPattern() != null;
      values[i] = table.getCount(keys.get(i));
    }
    return new KeyCounts(values, hasFuzzyKey ? table : CountTable.EMPTY);
  }

  /** Returns these counts, which are those of {@code keys}, by name. */
  public CountTable toTable(List<StatisticsKey> keys) {
    CountTable.Builder table = new CountTable.Builder();
    Map<String, SortedMap<BytesRef, Long>> termsByField = new HashMap<>();
    for (int i = 0; i < values.length; i++) {
      StatisticsKey key = keys.get(i);
      if (values[i] == 0) {
        continue;
      }
      if (key.isTotal()) {
        table.addCount(key, values[i]);
      } else if (fuzzyTerms.getCount(key) == 0) {
        termsByField
            .computeIfAbsent(key.field(), _ -> new TreeMap<>())
            .put(new BytesRef(key.term()), values[i]);
      }
    }
    termsByField.forEach(
        (field, terms) -> terms.forEach((term, count) -> table.addTerm(field, term, count)));
    return fuzzyTerms == CountTable.EMPTY ? table.build() : table.build().add(fuzzyTerms);
  }
}
