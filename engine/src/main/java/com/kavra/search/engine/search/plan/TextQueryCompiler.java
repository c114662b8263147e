package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.search.postings.Glob;
import com.kavra.search.engine.search.postings.PhraseSlot;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compiles the queries whose text is analyzed. Not thread-safe. */
final class TextQueryCompiler {
  private final Mapping mapping;
  private final FeatureVersion featureVersion;
  private final IndexAnalyzers analyzers;
  private final ValueQueryCompiler values;
  private final WeightTable weights;
  private final ClauseCounter clauses;

  /** Bounds the memory of the texts that are analyzed before any of them is compiled. */
  private final ClauseCounter analyzedTerms = new ClauseCounter();

  /** A field to search, with the boost of its scores. */
  record Target(FieldMapping field, Boost boost) {}

  /**
   * How an analyzed text is matched.
   *
   * @param targets more than one if each word may match in any of them
   * @param tieBreaker the share that targets other than the best one add to a word's score
   */
  record Matching(
      List<Target> targets, float tieBreaker, MatchOptions options, MultiMatchType type, int slop) {
    Matching applyBoost(Boost outerBoost) {
      List<Target> boosted = new ArrayList<>(targets.size());
      for (Target target : targets) {
        boosted.add(new Target(target.field(), outerBoost.multiply(target.boost().factor())));
      }
      return new Matching(boosted, tieBreaker, options, type, slop);
    }

    boolean isPhrase() {
      return type == MultiMatchType.PHRASE || isPrefix();
    }

    boolean isPrefix() {
      return type == MultiMatchType.PHRASE_PREFIX;
    }
  }

  /**
   * The text of a query after analysis for one field, or for several that are searched as one.
   *
   * @param text null if it has no term
   * @param fieldBoost the boost of a single field, which {@code matching} lacks
   */
  record FieldText(@Nullable AnalyzedText text, Matching matching, float fieldBoost) {}

  TextQueryCompiler(
      IndexSchema schema, ValueQueryCompiler values, WeightTable weights, ClauseCounter clauses) {
    this.mapping = schema.mapping();
    this.featureVersion = schema.featureVersion();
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
    return compileWord(List.of(analyzers.normalizeValue(field, query.value())), target, matching);
  }

  QueryPlan compileMultiMatch(SearchQuery.MultiMatch query, Boost boost) {
    boolean matchesPrefix =
        query.type() == MultiMatchType.BOOL_PREFIX || query.type() == MultiMatchType.PHRASE_PREFIX;
    List<FieldText> texts =
        analyzeFields(query, resolveFields(query.fields(), matchesPrefix), /* isPrefix= */ false);
    return compileFieldTexts(texts, query.tieBreaker(), boost);
  }

  /**
   * Returns the fields that {@code patterns} name, with their boosts.
   *
   * @param matchesPrefix whether the query matches its last word as a prefix
   */
  Map<FieldMapping, Float> resolveFields(List<BoostedField> patterns, boolean matchesPrefix) {
    AuxiliaryFields.checkFields(mapping, featureVersion, patterns, matchesPrefix);
    return FieldPatterns.resolveBoosts(mapping, patterns);
  }

  /**
   * Analyzes the text of {@code query} for {@code boostsByField}, which replace its fields.
   *
   * @param isPrefix whether a {@code *} followed the text in a query string
   */
  List<FieldText> analyzeFields(
      SearchQuery.MultiMatch query, Map<FieldMapping, Float> boostsByField, boolean isPrefix) {
    // The key is the analyzer for fields that are searched as one, and otherwise the field.
    Map<Object, List<Target>> groups = new LinkedHashMap<>();
    boostsByField.forEach(
        (field, boost) -> {
          Object key =
              query.type() == MultiMatchType.CROSS_FIELDS
                  ? getAnalyzer(field, query.options())
                  : field.name();
          groups
              .computeIfAbsent(key, _ -> new ArrayList<>())
              .add(new Target(field, Boost.ONE.multiply(boost)));
        });
    List<FieldText> texts = new ArrayList<>(groups.size());
    for (List<Target> targets : groups.values()) {
      Target first = targets.getFirst();
      boolean isBlended = targets.size() > 1;
      Matching matching =
          new Matching(
              isBlended ? targets : List.of(new Target(first.field(), Boost.ONE)),
              query.tieBreaker(),
              query.options(),
              query.type(),
              query.slop());
      AnalyzedText text =
          isPrefix
              ? AnalyzedText.analyzePrefix(
                  getAnalyzer(first.field(), query.options()),
                  query.text(),
                  query.options().operator())
              : analyzeText(query.text(), matching);
      texts.add(new FieldText(text, matching, isBlended ? 1 : first.boost().factor()));
      analyzedTerms.addClauses(text == null ? 0 : text.countTerms());
    }
    return texts;
  }

  QueryPlan compileFieldTexts(List<FieldText> texts, float tieBreaker, Boost boost) {
    List<QueryPlan> plans = new ArrayList<>(texts.size());
    for (FieldText text : texts) {
      plans.add(
          compileText(text.text(), text.matching().applyBoost(boost.multiply(text.fieldBoost()))));
    }
    return combineAlternatives(plans, tieBreaker);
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
    return compileText(analyzeText(text, matching), matching);
  }

  private @Nullable AnalyzedText analyzeText(String text, Matching matching) {
    MatchOptions options = matching.options();
    FieldMapping field = matching.targets().getFirst().field();
    if (!FieldPatterns.hasTerms(field) && options.analyzer() == null) {
      return new AnalyzedText.Word(List.of(text));
    }
    TextAnalyzer analyzer = getAnalyzer(field, options);
    if (matching.isPhrase()) {
      return AnalyzedText.analyzePhrase(
          options.analyzer() == null ? analyzers.getPhraseAnalyzer(field) : analyzer, text);
    }
    AnalyzedText words = AnalyzedText.analyzeWords(analyzer, text, options);
    // A word that a space or a stop word follows is complete.
    return words != null
            && matching.type() == MultiMatchType.BOOL_PREFIX
            && analyzer.reduceTokens(List.of(text), List::getLast).endOffset() == text.length()
        ? words.endWithPrefix(options.synonymPhrases())
        : words;
  }

  private QueryPlan compileText(@Nullable AnalyzedText text, Matching matching) {
    Target first = matching.targets().getFirst();
    if (text == null) {
      return matching.options().zeroTermsMatchAll()
          ? first.boost().scoreConstantly(new QueryPlan.All())
          : new QueryPlan.None();
    }
    if (!matching.isPhrase()) {
      return compilePart(text, matching, matching.options().minimumShouldMatch());
    }
    return text instanceof AnalyzedText.Group paths
            && matching.slop() == 0
            && isWeighted(first)
            && first.field().isIndexed()
        ? compilePhrasePaths(paths.parts(), first, matching)
        : compilePart(text, matching, null);
  }

  /**
   * Scores the paths of a token graph as one phrase, so that a rare synonym does not rank first.
   */
  private QueryPlan compilePhrasePaths(List<AnalyzedText> paths, Target target, Matching matching) {
    String fieldName = target.field().name();
    Set<PostingsKey> keys = new LinkedHashSet<>();
    List<String> terms = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    for (AnalyzedText path : paths) {
      if (path instanceof AnalyzedText.Phrase(List<PhraseSlot> slots)) {
        keys.add(new PostingsKey.Phrase(fieldName, slots, 0, matching.isPrefix()));
        terms.addAll(listWholeTerms(slots, matching));
        prefixes.addAll(listPrefixes(slots, matching));
      } else {
        List<String> synonyms = ((AnalyzedText.Word) path).terms();
        keys.add(new PostingsKey.TermSum(fieldName, createWordPattern(synonyms, matching)));
        terms.addAll(synonyms);
      }
    }
    clauses.addClauses(terms.size());
    return new QueryPlan.Weighted(
        new PostingsKey.Alternatives(fieldName, List.copyOf(keys)),
        weights.addPhraseWeight(
            fieldName,
            terms.stream().distinct().toList(),
            prefixes,
            /* hasAlternatives= */ true,
            target.boost().factor()));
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
      try {
        plans.add(compileTarget(part, target, matching));
      } catch (KavraException e) {
        clauses.addClauses(0); // The clause limit is not a matter of leniency.
        if (!matching.options().lenient()
            || e.getType() != ErrorType.INVALID_QUERY
            || (target.field().type() == FieldType.TEXT && target.field().isIndexed())) {
          throw e;
        }
        plans.add(new QueryPlan.None());
      }
    }
    return combineAlternatives(plans, matching.tieBreaker());
  }

  private QueryPlan compileTarget(AnalyzedText part, Target target, Matching matching) {
    target.field().checkSearchable();
    return switch (part) {
      case AnalyzedText.Phrase phrase -> compilePhraseSlots(phrase.slots(), target, matching);
      case AnalyzedText.PhrasePrefix(AnalyzedText text) ->
          compileTarget(
              text,
              target,
              new Matching(
                  List.of(target), 0, matching.options(), MultiMatchType.PHRASE_PREFIX, 0));
      case AnalyzedText.Prefix(String prefix) -> {
        checkHasTerms(target.field());
        clauses.addClauses(1);
        TermPattern pattern =
            new TermPattern.AnyGlob(
                List.of(
                    Glob.fromLiteral(
                        normalizeTerms(List.of(prefix), target, matching).getFirst(),
                        true,
                        false)));
        yield target
            .boost()
            .scoreConstantly(ValueQueryCompiler.matchPattern(target.field(), pattern));
      }
      default ->
          compileWord(
              normalizeTerms(((AnalyzedText.Word) part).terms(), target, matching),
              target,
              matching);
    };
  }

  /** A keyword's normalizer also applies to the terms of an analyzer that the query names. */
  private List<String> normalizeTerms(List<String> terms, Target target, Matching matching) {
    return matching.options().analyzer() == null
        ? terms
        : terms.stream()
            .map(
                term -> {
                  String normalized = analyzers.normalizeValue(target.field(), term);
                  // An empty prefix would match every value.
                  return normalized.isEmpty() ? term : normalized;
                })
            .toList();
  }

  private static TermPattern createWordPattern(List<String> terms, Matching matching) {
    return matching.isPrefix()
        ? new TermPattern.AnyGlob(
            terms.stream().map(term -> Glob.fromLiteral(term, true, false)).toList())
        : TermPattern.Listed.fromTerms(terms);
  }

  private QueryPlan compileWord(List<String> terms, Target target, Matching matching) {
    FieldMapping field = target.field();
    checkFieldType(field, matching);
    if (terms.isEmpty()) {
      return new QueryPlan.None();
    }
    if (!FieldPatterns.hasTerms(field)) {
      return combineAlternatives(
          terms.stream()
              .map(term -> values.compileTerm(field.name(), term, false, target.boost()))
              .toList(),
          0);
    }
    clauses.addClauses(terms.size());
    if (matching.isPrefix() || terms.size() > 1) {
      return compilePattern(createWordPattern(terms, matching), terms, target, matching);
    }
    String term = terms.getFirst();

    Fuzziness fuzziness = matching.isPhrase() ? null : matching.options().fuzziness();
    if (fuzziness == null || fuzziness.getMaxEdits(term) == 0) {
      return weighTerm(ValueQueryCompiler.createTermKey(field, term), terms, target, matching);
    }
    FuzzyWordCompiler word = new FuzzyWordCompiler(field, term, fuzziness, target.boost());
    return isWeighted(target)
        ? word.compileWeighted(weights, listBlendedFields(matching))
        : word.compileConstant();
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
    List<String> wholeTerms = listWholeTerms(slots, matching);
    clauses.addClauses(wholeTerms.size());
    boolean hasAlternatives = slots.stream().anyMatch(slot -> slot.terms().size() > 1);
    PostingsKey key =
        new PostingsKey.Phrase(fieldName, slots, matching.slop(), matching.isPrefix());
    return target.boost().isScoring()
        ? new QueryPlan.Weighted(
            key,
            weights.addPhraseWeight(
                fieldName,
                wholeTerms,
                listPrefixes(slots, matching),
                hasAlternatives,
                target.boost().factor()))
        : new QueryPlan.InPostings(key);
  }

  private static List<String> listPrefixes(List<PhraseSlot> slots, Matching matching) {
    return matching.isPrefix() ? slots.getLast().terms() : List.of();
  }

  private static List<String> listWholeTerms(List<PhraseSlot> slots, Matching matching) {
    List<String> terms = new ArrayList<>();
    for (PhraseSlot slot : slots.subList(0, slots.size() - (matching.isPrefix() ? 1 : 0))) {
      terms.addAll(slot.terms());
    }
    return terms;
  }

  private TextAnalyzer getAnalyzer(FieldMapping field, MatchOptions options) {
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
    if (matching.isPrefix() && field.type() != FieldType.TEXT) {
      throw ErrorType.INVALID_QUERY.createException(
          "Can only use phrase prefix queries on text fields - not on [%s] which is of type [%s]",
          field.name(), field.type());
    }
    if (matching.options().fuzziness() != null) {
      checkHasTerms(field);
    }
  }

  private static void checkHasTerms(FieldMapping field) {
    if (!FieldPatterns.hasTerms(field)) {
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
