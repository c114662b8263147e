package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Distinct terms of one text field, of which a document must have a number, or all as a phrase.
 * Immutable.
 *
 * @param weightIndexes parallel to {@code terms}, or empty if the clause has no score. All terms of
 *     a phrase have the index of its one weight.
 * @param positions parallel to {@code terms} in a phrase, and otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TextClause(
    FieldKey field, TermKey[] terms, int[] weightIndexes, int[] positions, int minimumCount) {

  /** The work for a clause of any word grows with the square of the number of terms. */
  static final int MAX_TERM_COUNT = 16;

  private static final int[] NO_INTS = {};

  /** Returns the clause that equals {@code plan}, if there is one. */
  static @Nullable TextClause compile(QueryPlan plan, Mapping mapping) {
    if (plan instanceof QueryPlan.Sum(var required, var optional, int minimumCount)) {
      if (optional.isEmpty() && minimumCount == 0) {
        return compileTerms(required, required.size(), mapping);
      }
      return required.isEmpty() ? compileTerms(optional, minimumCount, mapping) : null;
    }
    return findKey(plan) instanceof PostingsKey.Phrase phrase
        ? compilePhrase(phrase, plan, mapping)
        : compileTerms(List.of(plan), 1, mapping);
  }

  boolean isPhrase() {
    return positions.length > 0;
  }

  boolean isScored() {
    return weightIndexes.length > 0;
  }

  /** Returns the most that a term adds to a score. In a phrase, that is the whole score. */
  float getWeight(int termIndex, TermWeight[] weights) {
    return weights[weightIndexes[termIndex]].weight();
  }

  /** Returns a score that no document exceeds. */
  float computeScoreLimit(TermWeight[] weights) {
    // The additions of a score, in the same order, so rounding cannot put it above the limit.
    float limit = 0;
    for (int i = 0; i < (isPhrase() ? 1 : weightIndexes.length); i++) {
      limit += getWeight(i, weights);
    }
    return limit;
  }

  private static @Nullable TextClause compileTerms(
      List<QueryPlan> plans, int minimumCount, Mapping mapping) {
    if (minimumCount < 1 || minimumCount > plans.size() || plans.size() > MAX_TERM_COUNT) {
      return null;
    }
    boolean isScored = plans.getFirst() instanceof QueryPlan.Weighted;
    BytesRef[] terms = new BytesRef[plans.size()];
    int[] weightIndexes = isScored ? new int[terms.length] : NO_INTS;
    String field = null;
    for (int i = 0; i < terms.length; i++) {
      QueryPlan plan = plans.get(i);
      if (!(findKey(plan) instanceof PostingsKey.SingleTerm term)
          || plan instanceof QueryPlan.Weighted != isScored
          || (field != null && !field.equals(term.field()))) {
        return null;
      }
      field = term.field();
      terms[i] = new BytesRef(term.term());
      if (plan instanceof QueryPlan.Weighted weighted) {
        weightIndexes[i] = weighted.weightIndex();
      }
    }
    return createClause(
        requireNonNull(field), terms, weightIndexes, NO_INTS, minimumCount, mapping);
  }

  private static @Nullable TextClause compilePhrase(
      PostingsKey.Phrase phrase, QueryPlan plan, Mapping mapping) {
    int termCount = phrase.slots().size();
    if (termCount > MAX_TERM_COUNT || !phrase.isExact()) {
      return null;
    }
    BytesRef[] terms = new BytesRef[termCount];
    int[] positions = new int[termCount];
    for (int i = 0; i < termCount; i++) {
      terms[i] = new BytesRef(phrase.slots().get(i).terms().getFirst());
      positions[i] = phrase.slots().get(i).position();
    }
    int[] weightIndexes = NO_INTS;
    if (plan instanceof QueryPlan.Weighted weighted) {
      weightIndexes = new int[termCount];
      Arrays.fill(weightIndexes, weighted.weightIndex());
    }
    return createClause(phrase.field(), terms, weightIndexes, positions, termCount, mapping);
  }

  private static @Nullable TextClause createClause(
      String fieldName,
      BytesRef[] terms,
      int[] weightIndexes,
      int[] positions,
      int minimumCount,
      Mapping mapping) {
    for (int i = 1; i < terms.length; i++) {
      for (int earlier = 0; earlier < i; earlier++) {
        if (terms[i].bytesEquals(terms[earlier])) {
          return null;
        }
      }
    }
    FieldMapping field = mapping.findField(fieldName);
    if (field == null || field.type() != FieldType.TEXT) {
      return null;
    }
    FieldKey fieldKey = new FieldKey(fieldName);
    TermKey[] keys = new TermKey[terms.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = new TermKey(fieldKey, terms[i]);
    }
    return new TextClause(fieldKey, keys, weightIndexes, positions, minimumCount);
  }

  private static @Nullable PostingsKey findKey(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.Weighted weighted -> weighted.key();
      case QueryPlan.InPostings postings -> postings.key();
      default -> null;
    };
  }
}
