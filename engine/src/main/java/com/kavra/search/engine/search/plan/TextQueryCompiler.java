package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.search.postings.Glob;
import com.kavra.search.engine.search.postings.PhraseSlot;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.Fuzziness;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MinimumShouldMatch;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.SearchQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Compiles the queries whose text is analyzed. Not thread-safe. */
final class TextQueryCompiler {
  private static final int MAX_FUZZY_TERM_LENGTH = 255;

  private final Mapping mapping;
  private final IndexAnalyzers analyzers;
  private final ValueQueryCompiler values;
  private final WeightTable weights;
  private final ClauseCounter clauses;

  /** A field to search, with the boost of its scores. */
  private record Target(FieldMapping field, Boost boost) {}

  /**
   * How an analyzed text is matched.
   *
   * @param targets more than one if each word may match in any of them
   * @param tieBreaker the share that targets other than the best one add to a word's score
   */
  private record Matching(
      List<Target> targets, float tieBreaker, MatchOptions options, MultiMatchType type, int slop) {
    boolean isPhrase() {
      return type == MultiMatchType.PHRASE || isPrefix();
    }

    boolean isPrefix() {
      return type == MultiMatchType.PHRASE_PREFIX;
    }
  }

  TextQueryCompiler(
      IndexSchema schema, ValueQueryCompiler values, WeightTable weights, ClauseCounter clauses) {
    this.mapping = schema.mapping();
    this.analyzers = IndexAnalyzers.forSettings(schema.analysis());
    this.values = values;
    this.weights = weights;
    this.clauses = clauses;
  }

  QueryPlan compileMatch(SearchQuery.Match query, Boost boost) {
    return compileField(
        query.field(), query.text(), query.options(), MultiMatchType.BEST_FIELDS, 0, boost);
  }

  QueryPlan compilePhrase(SearchQuery.MatchPhrase query, Boost boost) {
    MatchOptions options = createPhraseOptions(query.analyzer(), query.zeroTermsMatchAll());
    return compileField(
        query.field(), query.text(), options, MultiMatchType.PHRASE, query.slop(), boost);
  }

  QueryPlan compilePhrasePrefix(SearchQuery.MatchPhrasePrefix query, Boost boost) {
    MatchOptions options = createPhraseOptions(query.analyzer(), query.zeroTermsMatchAll());
    return compileField(
        query.field(), query.text(), options, MultiMatchType.PHRASE_PREFIX, query.slop(), boost);
  }

  QueryPlan compileFuzzy(SearchQuery.Fuzzy query, Boost boost) {
    FieldMapping field = values.findSearchableField(query.field());
    if (field == null) {
      return new QueryPlan.None();
    }
    Target target = new Target(field, boost);
    MatchOptions options =
        new MatchOptions(Operator.OR, null, null, query.fuzziness(), false, false, true);
    Matching matching = new Matching(List.of(target), 0, options, MultiMatchType.BEST_FIELDS, 0);
    checkFieldType(field, matching);
    return compileWord(List.of(analyzers.normalizeValue(field, query.value())), target, matching);
  }

  QueryPlan compileMultiMatch(SearchQuery.MultiMatch query, Boost boost) {
    boolean isLenient = query.options().lenient();
    Map<String, Target> targetsByName = new LinkedHashMap<>();
    for (BoostedField boosted : query.fields()) {
      isLenient |= boosted.pattern().equals("*");
      List<FieldMapping> fields = FieldPatterns.listFields(mapping, boosted.pattern());
      for (FieldMapping field : fields) {
        if (boosted.pattern().contains("*")
            ? ValueQueryCompiler.isSearchable(field)
            : values.findSearchableField(field.name()) != null) {
          Target earlier = targetsByName.get(field.name());
          Boost baseBoost = earlier == null ? boost : earlier.boost();
          targetsByName.put(field.name(), new Target(field, baseBoost.multiply(boosted.boost())));
        }
      }
    }
    // The key is the analyzer for fields that are searched as one, and otherwise the field.
    Map<Object, List<Target>> groups = new LinkedHashMap<>();
    for (Target target : targetsByName.values()) {
      boolean isBlended =
          query.type() == MultiMatchType.CROSS_FIELDS && !target.field().type().isNumeric();
      Object key = isBlended ? getAnalyzer(target.field(), query.options()) : target.field().name();
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(target);
    }
    List<QueryPlan> plans = new ArrayList<>();
    for (List<Target> targets : groups.values()) {
      Matching matching =
          new Matching(targets, query.tieBreaker(), query.options(), query.type(), query.slop());
      plans.add(compileText(query.text(), matching, isLenient));
    }
    return combineAlternatives(plans, query.tieBreaker());
  }

  private QueryPlan compileField(
      String fieldName,
      String text,
      MatchOptions options,
      MultiMatchType type,
      int slop,
      Boost boost) {
    if (fieldName.equals("_id") && type != MultiMatchType.PHRASE_PREFIX) {
      return values.compileTerm(fieldName, text, false, boost);
    }
    FieldMapping field = values.findSearchableField(fieldName);
    if (field == null) {
      return new QueryPlan.None();
    }
    Matching matching = new Matching(List.of(new Target(field, boost)), 0, options, type, slop);
    return compileText(text, matching, options.lenient());
  }

  private QueryPlan compileText(String text, Matching matching, boolean isLenient) {
    MatchOptions options = matching.options();

    Target first = matching.targets().getFirst();
    if (first.field().type() != FieldType.TEXT) {
      try {
        checkFieldType(first.field(), matching);
        if (first.field().type().isNumeric()) {
          return values.compileTerm(first.field().name(), text, false, first.boost());
        }
      } catch (KavraException e) {
        clauses.addClauses(0); // The clause limit is not a matter of leniency.
        if (isLenient) {
          return new QueryPlan.None();
        }
        throw e;
      }
    }
    TextAnalyzer analyzer =
        matching.isPhrase() && options.analyzer() == null
            ? analyzers.getPhraseAnalyzer(first.field())
            : getAnalyzer(first.field(), options);
    AnalyzedText analyzed =
        matching.isPhrase()
            ? AnalyzedText.analyzePhrase(analyzer, text)
            : AnalyzedText.analyzeWords(analyzer, text, options);
    if (analyzed == null) {
      return options.zeroTermsMatchAll()
          ? first.boost().scoreConstantly(new QueryPlan.All())
          : new QueryPlan.None();
    }
    // A word that a space or a stop word follows is complete.
    if (matching.type() == MultiMatchType.BOOL_PREFIX
        && analyzer.listTokens(List.of(text)).getLast().endOffset() == text.length()) {
      analyzed = analyzed.endWithPrefix(/* isRoot= */ true);
    }
    return compilePart(
        analyzed, matching, matching.isPhrase() ? null : options.minimumShouldMatch());
  }

  private QueryPlan compilePart(
      AnalyzedText part, Matching matching, @Nullable MinimumShouldMatch minimumShouldMatch) {
    List<QueryPlan> plans = new ArrayList<>();
    if (part instanceof AnalyzedText.Group(List<AnalyzedText> parts, boolean isConjunction)) {
      for (AnalyzedText child : parts) {
        plans.add(compilePart(child, matching, null));
      }
      if (isConjunction) {
        int optionalCount = minimumShouldMatch == null ? 0 : minimumShouldMatch.getRequiredCount(0);
        return new QueryPlan.Sum(plans, List.of(), optionalCount);
      }
      int count =
          minimumShouldMatch == null ? 1 : minimumShouldMatch.getRequiredCount(parts.size());
      return new QueryPlan.Sum(List.of(), plans, Math.max(count, 1));
    }
    for (Target target : matching.targets()) {
      plans.add(
          switch (part) {
            case AnalyzedText.Phrase phrase -> compilePhraseSlots(phrase.slots(), target, matching);
            case AnalyzedText.Prefix(String prefix) -> {
              clauses.addClauses(1);
              TermPattern pattern =
                  new TermPattern.AnyGlob(List.of(Glob.fromLiteral(prefix, true, false)));
              yield target
                  .boost()
                  .scoreConstantly(ValueQueryCompiler.matchPattern(target.field(), pattern));
            }
            default -> compileWord(((AnalyzedText.Word) part).terms(), target, matching);
          });
    }
    return combineAlternatives(plans, matching.tieBreaker());
  }

  private QueryPlan compileWord(List<String> terms, Target target, Matching matching) {
    clauses.addClauses(terms.size());
    FieldMapping field = target.field();
    if (matching.isPrefix()) {
      List<Glob> globs = terms.stream().map(term -> Glob.fromLiteral(term, true, false)).toList();
      return compilePattern(new TermPattern.AnyGlob(globs), terms, target, matching);
    }
    if (terms.size() > 1) {
      return compilePattern(TermPattern.Listed.fromTerms(terms), terms, target, matching);
    }
    String term = terms.getFirst();

    Fuzziness fuzziness = matching.isPhrase() ? null : matching.options().fuzziness();
    if (fuzziness == null || fuzziness.getMaxEdits(term) == 0) {
      return weighTerm(ValueQueryCompiler.createTermKey(field, term), terms, target, matching);
    }
    return compileFuzzyWord(term, fuzziness, target, matching);
  }

  /**
   * Weighs every expansion by the frequency of the most frequent one, so that neither a misspelled
   * query nor a misspelled document counts as rare.
   */
  private QueryPlan compileFuzzyWord(
      String term, Fuzziness fuzziness, Target target, Matching matching) {
    if (term.length() > MAX_FUZZY_TERM_LENGTH) {
      throw ErrorType.INVALID_QUERY.createException(
          "a term with [fuzziness] may have at most %d characters, got %d",
          MAX_FUZZY_TERM_LENGTH, term.length());
    }
    IntFunction<TermPattern.Fuzzy> createPattern =
        edits ->
            new TermPattern.Fuzzy(
                term, edits, fuzziness.prefixLength(), fuzziness.transpositions());
    TermPattern.Fuzzy expansions = createPattern.apply(fuzziness.getMaxEdits(term));
    List<QueryPlan> plans = new ArrayList<>();
    for (int edits = 0; edits <= expansions.maxEdits(); edits++) {
      PostingsKey key =
          edits == 0
              ? ValueQueryCompiler.createTermKey(target.field(), term)
              : createPatternKey(createPattern.apply(edits), target);
      float similarity = Math.max(0, 1 - (float) edits / term.codePointCount(0, term.length()));
      Boost boost = target.boost().multiply(similarity);
      plans.add(
          isWeighted(target)
              ? new QueryPlan.Weighted(
                  key,
                  weights.addFuzzyWeight(
                      key.field(), listBlendedFields(matching), expansions, boost.factor()))
              : boost.scoreConstantly(new QueryPlan.InPostings(key)));
    }
    return new QueryPlan.Max(plans, 0);
  }

  private QueryPlan compilePattern(
      TermPattern pattern, List<String> terms, Target target, Matching matching) {
    return weighTerm(createPatternKey(pattern, target), terms, target, matching);
  }

  private static PostingsKey createPatternKey(TermPattern pattern, Target target) {
    String fieldName = target.field().name();
    return isWeighted(target)
        ? new PostingsKey.TermSum(fieldName, pattern)
        : new PostingsKey.TermUnion(fieldName, pattern);
  }

  /** Scores {@code key} with the weight of {@code terms}. */
  private QueryPlan weighTerm(
      PostingsKey key, List<String> terms, Target target, Matching matching) {
    Boost boost = target.boost();
    return isWeighted(target)
        ? new QueryPlan.Weighted(
            key,
            weights.addTermWeight(key.field(), listBlendedFields(matching), terms, boost.factor()))
        : boost.scoreConstantly(new QueryPlan.InPostings(key));
  }

  private static List<String> listBlendedFields(Matching matching) {
    List<String> blendedFields = new ArrayList<>(matching.targets().size());
    for (Target blended : matching.targets()) {
      if (isWeighted(blended)) {
        blendedFields.add(blended.field().name());
      }
    }
    return blendedFields;
  }

  private QueryPlan compilePhraseSlots(List<PhraseSlot> slots, Target target, Matching matching) {
    String fieldName = target.field().name();
    if (target.field().type() != FieldType.TEXT) {
      throw ErrorType.INVALID_QUERY.createException(
          "field [%s] has no positions, so it cannot match a phrase", fieldName);
    }
    // A prefix is not a term, so it has no document frequency and adds nothing to the weight.
    List<String> weightedTerms = new ArrayList<>();
    for (PhraseSlot slot : slots.subList(0, slots.size() - (matching.isPrefix() ? 1 : 0))) {
      weightedTerms.addAll(slot.terms());
    }
    clauses.addClauses(weightedTerms.size());
    PostingsKey key =
        new PostingsKey.Phrase(fieldName, slots, matching.slop(), matching.isPrefix());
    return target.boost().isScoring()
        ? new QueryPlan.Weighted(
            key, weights.addPhraseWeight(fieldName, weightedTerms, target.boost().factor()))
        : new QueryPlan.InPostings(key);
  }

  TextAnalyzer getAnalyzer(FieldMapping field, MatchOptions options) {
    return options.analyzer() == null
        ? analyzers.getSearchAnalyzer(field)
        : analyzers.getAnalyzer(options.analyzer());
  }

  /** Returns no filters for a field with a normalizer, which the query of the term applies. */
  TextAnalyzer getPartialTermAnalyzer(FieldMapping field, MatchOptions options) {
    return field.type().isNumeric()
            || (field.type() == FieldType.KEYWORD && options.analyzer() == null)
        ? analyzers.getAnalyzer("keyword")
        : getAnalyzer(field, options);
  }

  private static void checkFieldType(FieldMapping field, Matching matching) {
    if (matching.isPrefix()) {
      throw ErrorType.INVALID_QUERY.createException(
          "Can only use phrase prefix queries on text fields - not on [%s] which is of type [%s]",
          field.name(), field.type());
    }
    if (field.type().isNumeric()
        && (matching.options().fuzziness() != null
            || matching.type() == MultiMatchType.BOOL_PREFIX)) {
      throw ErrorType.INVALID_QUERY.createException(
          "Can only use fuzzy and prefix queries on keyword and text fields - not on [%s] which is of type [%s]",
          field.name(), field.type());
    }
  }

  private static boolean isWeighted(Target target) {
    return target.boost().isScoring() && target.field().type() == FieldType.TEXT;
  }

  private static QueryPlan combineAlternatives(List<QueryPlan> plans, float tieBreaker) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    return tieBreaker == 1
        ? new QueryPlan.Sum(List.of(), plans, 1)
        : new QueryPlan.Max(plans, tieBreaker);
  }

  private static MatchOptions createPhraseOptions(
      @Nullable String analyzer, boolean zeroTermsMatchAll) {
    return new MatchOptions(Operator.OR, null, analyzer, null, false, zeroTermsMatchAll, true);
  }
}
