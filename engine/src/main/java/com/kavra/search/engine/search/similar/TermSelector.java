package com.kavra.search.engine.search.similar;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.MoreLikeThis;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a {@code more_like_this} query into a {@code bool} of its terms with the highest tf-idf.
 */
public final class TermSelector {
  /** The most terms of one field whose frequencies are counted on the shards. */
  private static final int MAX_CANDIDATE_COUNT = 2048;

  private static final long KEY_BYTES = 96;
  private static final double BM25_K1 = 1.2;
  private static final double BM25_B = 0.75;

  /**
   * Terms, and the fields of which each is searched in one. For each field, the statistics have its
   * document and token counts, and then the frequencies of the terms.
   */
  private record Candidates(
      boolean isText,
      List<FieldMapping> fields,
      List<Multiset.Entry<String>> terms,
      int firstKeyIndex) {
    int getFirstKeyIndex(int fieldIndex) {
      return firstKeyIndex + fieldIndex * (2 + terms.size());
    }
  }

  private record ScoredTerm(
      int fieldIndex, String term, int termFrequency, long documentFrequency) {
    float computeScore(long documentCount) {
      return termFrequency
          * (float)
              (1
                  + StrictMath.log(
                      (Math.max(documentCount, documentFrequency) + 1.0)
                          / (documentFrequency + 1.0)));
    }
  }

  private final MoreLikeThis query;
  private final @Nullable String name;

  private final List<Candidates> candidates = new ArrayList<>();
  private final List<StatisticsKey> keys = new ArrayList<>();

  /** Analyzes the examples. {@code sourceFinder} returns the documents that a reference denotes. */
  public TermSelector(
      MoreLikeThis.Clause clause,
      IndexSchema schema,
      Function<MoreLikeThis.Reference, List<byte[]>> sourceFinder) {
    query = clause.query();
    name = clause.name();

    ExampleTerms examples = new ExampleTerms(query, schema, sourceFinder);
    Map<FieldMapping, Multiset<String>> excluded = examples.countTerms(query.unlike());
    query.like().stream()
        .collect(Collectors.partitioningBy(MoreLikeThis.Text.class::isInstance))
        .forEach(
            (isText, group) ->
                examples
                    .countTerms(group)
                    .forEach(
                        (field, terms) -> {
                          terms.removeAll(requireNonNull(excluded.get(field)));
                          addCandidates(
                              isText, isText ? examples.getFields() : List.of(field), terms);
                        }));
  }

  /** Returns the statistics that {@link #createQuery} needs. */
  public List<StatisticsKey> getKeys() {
    return keys;
  }

  /** Returns {@link #getKeys} without duplicates. */
  public List<StatisticsKey> listDistinctKeys() {
    Set<StatisticsKey> distinctKeys = new LinkedHashSet<>();
    for (StatisticsKey key : keys) {
      CurrentTask.pollPreemption();
      distinctKeys.add(key);
    }
    return List.copyOf(distinctKeys);
  }

  /** Returns the JSON of the equivalent query, given the values of {@link #getKeys}. */
  public ObjectNode createQuery(long[] statistics, long indexDocumentCount) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    ObjectNode bool = result.putObject("bool").put("boost", query.boost());
    if (name != null) {
      bool.put("_name", name);
    }
    ArrayNode groups = bool.putArray("should");
    // As in OpenSearch, a hit must resemble either the documents or the texts.
    for (List<Candidates> group :
        candidates.stream().collect(Collectors.partitioningBy(Candidates::isText)).values()) {
      ArrayNode clauses = result.arrayNode();
      group.forEach(field -> addClauses(field, statistics, indexDocumentCount, clauses));
      if (!clauses.isEmpty()) {
        groups
            .addObject()
            .putObject("bool")
            .put("minimum_should_match", query.minimumShouldMatch())
            .set("should", clauses);
      }
    }
    if (groups.isEmpty()) {
      groups.addObject().putObject("match_none");
    } else if (groups.size() == 1) {
      bool.setAll((ObjectNode) groups.get(0).get("bool"));
    }
    if (!query.includesExamples()) {
      Iterables.filter(query.like(), MoreLikeThis.Reference.class)
          .forEach(reference -> bool.withArray("/must_not/ids/values").add(reference.id()));
    }
    return result;
  }

  private void addCandidates(boolean isText, List<FieldMapping> fields, Multiset<String> allTerms) {
    List<Multiset.Entry<String>> terms =
        allTerms.entrySet().stream()
            .filter(entry -> entry.getCount() >= query.limits().minTermFrequency())
            .sorted(
                Comparator.<Multiset.Entry<String>>comparingInt(entry -> -entry.getCount())
                    .thenComparing(Multiset.Entry::getElement))
            .limit(MAX_CANDIDATE_COUNT)
            .toList();
    if (terms.isEmpty()) {
      return;
    }
    candidates.add(new Candidates(isText, fields, terms, keys.size()));
    for (FieldMapping field : fields) {
      CurrentTask.pollPreemption();
      CurrentTask.reserveMemory(KEY_BYTES * terms.size());
      keys.add(new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, field.name(), ""));
      keys.add(new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, field.name(), ""));
      terms.forEach(
          entry ->
              keys.add(
                  new StatisticsKey(
                      StatisticsKey.Kind.EXACT_FREQUENCY,
                      field.name(),
                      requireNonNull(entry.getElement()))));
    }
  }

  private void addClauses(
      Candidates source, long[] statistics, long indexDocumentCount, ArrayNode clauses) {
    long firstFieldDocumentCount = statistics[source.firstKeyIndex()];
    long corpusSize = Math.max(firstFieldDocumentCount, indexDocumentCount);

    List<ScoredTerm> terms = selectTerms(source, statistics, corpusSize);
    double minScore =
        terms.stream().mapToDouble(term -> term.computeScore(corpusSize)).min().orElse(1);
    for (ScoredTerm term : terms) {
      FieldMapping field = source.fields().get(term.fieldIndex());
      double boost =
          query.boostTerms() == 0
              ? 1
              : (double) query.boostTerms() * term.computeScore(corpusSize) / minScore;
      if (field.type() == FieldType.KEYWORD) {
        int keyIndex = source.getFirstKeyIndex(term.fieldIndex());
        long documentCount = statistics[keyIndex];
        // For BM25 each keyword field has the length 1, and the mean length is the mean value
        // count.
        double meanLength =
            Math.max(1, (double) statistics[keyIndex + 1] / Math.max(1, documentCount));
        double saturation = 1 / (1 + BM25_K1 * (1 - BM25_B + BM25_B / meanLength));
        // A term query on a keyword has a constant score, but a rare value must count for more.
        boost *=
            saturation
                * StrictMath.log1p(
                    (Math.max(0, documentCount - term.documentFrequency()) + 0.5)
                        / (term.documentFrequency() + 0.5));
      }
      clauses
          .addObject()
          .putObject("term")
          .putObject(field.name())
          .put("value", term.term())
          .put("boost", (float) Math.min(boost, Float.MAX_VALUE));
    }
  }

  private List<ScoredTerm> selectTerms(Candidates source, long[] statistics, long documentCount) {
    MoreLikeThis.TermLimits limits = query.limits();
    List<ScoredTerm> terms = new ArrayList<>();
    for (int i = 0; i < source.terms().size(); i++) {
      CurrentTask.pollPreemption();
      // As in OpenSearch, a word of a text is searched in the first field where it is most
      // frequent.
      int fieldIndex = 0;
      long frequency = 0;
      for (int otherIndex = 0; otherIndex < source.fields().size(); otherIndex++) {
        long otherFrequency = statistics[source.getFirstKeyIndex(otherIndex) + 2 + i];
        if (otherFrequency > frequency) {
          fieldIndex = otherIndex;
          frequency = otherFrequency;
        }
      }
      if (frequency >= Math.max(1, limits.minDocumentFrequency())
          && frequency <= limits.maxDocumentFrequency()) {
        Multiset.Entry<String> entry = source.terms().get(i);
        terms.add(
            new ScoredTerm(
                fieldIndex, requireNonNull(entry.getElement()), entry.getCount(), frequency));
      }
    }
    return terms.stream()
        .sorted(
            Comparator.<ScoredTerm>comparingDouble(term -> -term.computeScore(documentCount))
                .thenComparing(ScoredTerm::term))
        .limit(limits.maxTermCount())
        .toList();
  }
}
