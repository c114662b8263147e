package com.kavra.search.engine.search.naive;

import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.DocumentFunction;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MinimumShouldMatch;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.script.ScriptRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

/** Evaluates queries on one document at a time, with Lucene's own BM25. */
final class NaiveQueries {
  /** Returns the score of a document, or null if it does not match. */
  interface Evaluator {
    Float score(NaiveDocument document);

    default boolean matches(NaiveDocument document) {
      return score(document) != null;
    }
  }

  private final Mapping mapping;
  private final List<NaiveDocument> corpus;

  NaiveQueries(Mapping mapping, List<NaiveDocument> corpus) {
    this.mapping = mapping;
    this.corpus = corpus;
  }

  Evaluator compile(SearchQuery query, float outerBoost) {
    float boost = outerBoost * query.boost();
    return switch (query) {
      case SearchQuery.MatchAll _ -> _ -> boost;
      case SearchQuery.MatchNone _ -> _ -> null;
      case SearchQuery.SimpleQueryString _,
          SearchQuery.Fuzzy _,
          SearchQuery.Nested _,
          SearchQuery.QueryString _,
          SearchQuery.Similar _,
          SearchQuery.Knn _,
          SearchQuery.Ltr _,
          SearchQuery.Features _,
          SearchQuery.Neighbors _,
          SearchQuery.Regexp _ ->
          throw new UnsupportedOperationException("not modelled: " + query);
      case SearchQuery.Match match ->
          compileWords(List.of(match.field()), List.of(boost), match.text(), match.options(), 0);
      case SearchQuery.MultiMatch match -> compileMultiMatch(match, boost);
      case SearchQuery.MatchPhrase phrase ->
          compilePhrase(phrase.field(), phrase.text(), phrase.slop(), false, boost);
      case SearchQuery.MatchPhrasePrefix phrase ->
          compilePhrase(phrase.field(), phrase.text(), phrase.slop(), true, boost);
      case SearchQuery.Term term -> compileTerm(term.field(), term.value().asText(), boost);
      case SearchQuery.Terms terms -> {
        List<Evaluator> clauses =
            terms.values().stream()
                .map(value -> compileTerm(terms.field(), value.asText(), 1))
                .toList();
        yield scoreConstantly(
            document -> clauses.stream().anyMatch(clause -> clause.matches(document)), boost);
      }
      case SearchQuery.Range range -> compileRange(range, boost);
      case SearchQuery.InRegion _ ->
          throw new UnsupportedOperationException("not modelled: " + query);
      case SearchQuery.Exists exists ->
          scoreConstantly(document -> !document.listValues(exists.field()).isEmpty(), boost);
      case SearchQuery.Ids ids ->
          scoreConstantly(document -> ids.ids().contains(document.getId()), boost);
      case SearchQuery.Prefix prefix ->
          matchTerms(prefix.field(), term -> term.startsWith(prefix.prefix()), boost);
      case SearchQuery.Wildcard wildcard -> {
        String regex = wildcard.pattern().replace("*", ".*").replace('?', '.');
        yield matchTerms(
            wildcard.field(),
            Pattern.compile(regex, wildcard.caseInsensitive() ? Pattern.CASE_INSENSITIVE : 0)
                .asMatchPredicate(),
            boost);
      }
      case SearchQuery.Bool bool -> compileBool(bool, boost);
      case SearchQuery.ConstantScore constant ->
          scoreConstantly(compile(constant.filter(), 1)::matches, boost);
      case SearchQuery.DisMax disMax ->
          takeMaximum(compileAll(disMax.queries(), boost), disMax.tieBreaker());
      case SearchQuery.FunctionScore functionScore -> compileFunctionScore(functionScore, boost);
    };
  }

  private List<Evaluator> compileAll(List<SearchQuery> queries, float boost) {
    return queries.stream().map(query -> compile(query, boost)).toList();
  }

  private Evaluator compileBool(SearchQuery.Bool bool, float boost) {
    List<Evaluator> filters = compileAll(bool.filter(), 1);
    List<Evaluator> exclusions = compileAll(bool.mustNot(), 1);
    boolean hasRequired = !bool.must().isEmpty() || !filters.isEmpty();
    if (!hasRequired && bool.should().isEmpty() && exclusions.isEmpty()) {
      return _ -> boost;
    }
    int minimum =
        bool.minimumShouldMatch() == null
            ? 0
            : bool.minimumShouldMatch().getRequiredCount(bool.should().size());
    Evaluator sum =
        addScores(
            compileAll(bool.must(), boost),
            compileAll(bool.should(), boost),
            hasRequired ? minimum : bool.should().isEmpty() ? 0 : Math.max(1, minimum));
    return document ->
        filters.stream().allMatch(filter -> filter.matches(document))
                && exclusions.stream().noneMatch(exclusion -> exclusion.matches(document))
            ? sum.score(document)
            : null;
  }

  private Evaluator compileMultiMatch(SearchQuery.MultiMatch match, float boost) {
    List<String> fields = match.fields().stream().map(BoostedField::pattern).toList();
    List<Float> boosts = match.fields().stream().map(field -> boost * field.boost()).toList();
    if (match.type() == MultiMatchType.CROSS_FIELDS) {
      return compileWords(fields, boosts, match.text(), match.options(), match.tieBreaker());
    }
    List<Evaluator> clauses = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      clauses.add(
          match.type() == MultiMatchType.PHRASE
              ? compilePhrase(fields.get(i), match.text(), match.slop(), false, boosts.get(i))
              : compileWords(
                  List.of(fields.get(i)),
                  List.of(boosts.get(i)),
                  match.text(),
                  match.options(),
                  0));
    }
    return match.tieBreaker() == 1
        ? addScores(List.of(), clauses, 1)
        : takeMaximum(clauses, match.tieBreaker());
  }

  private Evaluator compileWords(
      List<String> fieldNames,
      List<Float> boosts,
      String text,
      MatchOptions options,
      float tieBreaker) {
    List<FieldMapping> fields = fieldNames.stream().map(mapping::findField).toList();
    List<Evaluator> words = new ArrayList<>();
    for (String word : NaiveDocument.tokenize(fields.getFirst(), text)) {
      int maxEdits = options.fuzziness() == null ? 0 : options.fuzziness().getMaxEdits(word);
      long frequency =
          fields.stream()
              .mapToLong(field -> findHighestFrequency(field, word, maxEdits))
              .max()
              .orElseThrow();
      List<Evaluator> fieldClauses = new ArrayList<>();
      for (int i = 0; i < fields.size(); i++) {
        FieldMapping field = fields.get(i);
        fieldClauses.add(
            maxEdits == 0
                ? scoreBm25(
                    field,
                    boosts.get(i),
                    new long[] {frequency},
                    document -> Collections.frequency(document.listTerms(field), word))
                : scoreFuzzyWord(field, boosts.get(i), frequency, word, maxEdits));
      }
      words.add(takeMaximum(fieldClauses, tieBreaker));
    }
    if (options.operator() == Operator.AND || words.size() == 1) {
      return addScores(words, List.of(), 0);
    }
    MinimumShouldMatch minimum = options.minimumShouldMatch();
    return addScores(
        List.of(),
        words,
        minimum == null ? 1 : Math.max(1, minimum.getRequiredCount(words.size())));
  }

  /** Scores each term of a document by itself, and takes the best. */
  private Evaluator scoreFuzzyWord(
      FieldMapping field, float boost, long documentFrequency, String word, int maxEdits) {
    SimScorer scorer = createScorer(field, boost / 3, new long[] {documentFrequency});
    float weight = scorer.score(Float.MAX_VALUE, 1);
    return document -> {
      List<String> terms = document.listTerms(field);
      byte norm = SmallFloat.intToByte4(terms.size());
      return terms.stream()
          .filter(term -> computeEditDistance(word, term) <= maxEdits)
          .map(
              term ->
                  weight * (float) (2 - computeEditDistance(word, term))
                      + scorer.score((float) Collections.frequency(terms, term), norm))
          .max(Float::compare)
          .orElse(null);
    };
  }

  /** With a slop, only the set of matches is modelled. PhraseFrequencyTest covers the scores. */
  private Evaluator compilePhrase(
      String fieldName, String text, int slop, boolean isPrefix, float boost) {
    FieldMapping field = mapping.findField(fieldName);
    List<String> words = NaiveDocument.tokenize(field, text);
    if (isPrefix && words.size() == 1) {
      return scoreBm25(
          field,
          boost,
          new long[] {countDocuments(field, text)},
          document ->
              document.listTerms(field).stream().filter(term -> term.startsWith(text)).count());
    }
    long[] frequencies = words.stream().mapToLong(word -> countDocuments(field, word)).toArray();
    return scoreBm25(
        field,
        boost,
        frequencies,
        document ->
            document.listTokens(field).stream()
                .mapToLong(
                    tokens -> countPlacements(tokens, words, isPrefix, slop, new ArrayList<>()))
                .sum());
  }

  /** Counts the ways to put the remaining words on unused positions within {@code slop} moves. */
  private static long countPlacements(
      List<String> tokens,
      List<String> words,
      boolean isPrefix,
      int slop,
      List<Integer> positions) {
    int slot = positions.size();
    var starts = IntStream.range(0, slot).map(i -> positions.get(i) - i).summaryStatistics();
    if (slot > 0 && starts.getMax() - starts.getMin() > slop) {
      return 0;
    }
    if (slot == words.size()) {
      return 1;
    }
    long count = 0;
    for (int position = 0; position < tokens.size(); position++) {
      String token = tokens.get(position);
      boolean fits =
          isPrefix && slot == words.size() - 1
              ? token.startsWith(words.get(slot))
              : token.equals(words.get(slot));
      if (fits && !positions.contains(position)) {
        positions.add(position);
        count += countPlacements(tokens, words, isPrefix, slop, positions);
        positions.removeLast();
      }
    }
    return count;
  }

  private Evaluator compileTerm(String fieldName, String value, float boost) {
    FieldMapping field = mapping.findField(fieldName);
    if (field == null) {
      return _ -> null;
    }
    return switch (field.type()) {
      case TEXT -> compileWords(List.of(fieldName), List.of(boost), value, MatchOptions.DEFAULT, 0);
      case KEYWORD -> matchTerms(fieldName, value::equals, boost);
      default -> {
        double number = NaiveDocument.parseNumber(field, value);
        yield scoreConstantly(
            document ->
                Arrays.stream(document.listNumbers(field)).anyMatch(stored -> stored == number),
            boost);
      }
    };
  }

  private Evaluator compileRange(SearchQuery.Range range, float boost) {
    FieldMapping field = mapping.findField(range.field());
    Predicate<Function<String, Integer>> isInRange =
        compareWithBound ->
            (range.lower() == null
                    || compareWithBound.apply(range.lower().asText())
                        > (range.includeLower() ? -1 : 0))
                && (range.upper() == null
                    || compareWithBound.apply(range.upper().asText())
                        < (range.includeUpper() ? 1 : 0));
    if (!field.type().isNumeric()) {
      return matchTerms(field.name(), term -> isInRange.test(term::compareTo), boost);
    }
    return scoreConstantly(
        document ->
            Arrays.stream(document.listNumbers(field))
                .anyMatch(
                    value ->
                        isInRange.test(
                            bound ->
                                Double.compare(value, NaiveDocument.parseNumber(field, bound)))),
        boost);
  }

  private Evaluator compileFunctionScore(SearchQuery.FunctionScore query, float boost) {
    Evaluator inner = compile(query.query(), query.boostsResult() ? 1 : boost);
    List<Evaluator> filters =
        query.functions().stream()
            .map(
                function ->
                    compile(
                        Objects.requireNonNullElse(function.filter(), SearchQuery.MATCH_ALL), 1))
            .toList();
    return document -> {
      Float innerScore = inner.score(document);
      if (innerScore == null) {
        return null;
      }
      List<ScoreFunction> functions =
          IntStream.range(0, filters.size())
              .filter(i -> filters.get(i).matches(document))
              .mapToObj(query.functions()::get)
              .toList();
      var values =
          functions.stream()
              .mapToDouble(function -> evaluateFunction(function, document, innerScore));
      double result =
          switch (query.scoreMode()) {
            case MULTIPLY -> values.reduce(1, (left, right) -> left * right);
            case SUM -> values.reduce(Double::sum).orElse(1);
            case AVG ->
                functions.isEmpty()
                    ? 1
                    : values.reduce(0, Double::sum)
                        / functions.stream().mapToDouble(ScoreFunction::weight).sum();
            case FIRST -> values.findFirst().orElse(1);
            case MAX -> values.max().orElse(1);
            case MIN -> values.min().orElse(1);
          };
      result = Math.min(result, query.maxBoost()) * (query.boostsResult() ? boost : 1);
      float score =
          query.functions().isEmpty()
              ? innerScore
              : (float)
                  switch (query.boostMode()) {
                    case MULTIPLY -> innerScore * result;
                    case REPLACE -> result;
                    case SUM -> innerScore + result;
                    case AVG -> (innerScore + result) / 2;
                    case MAX -> Math.max(innerScore, result);
                    case MIN -> Math.min(innerScore, result);
                  };
      return query.minScore() != null && score < query.minScore() ? null : score;
    };
  }

  private double evaluateFunction(ScoreFunction function, NaiveDocument document, float score) {
    if (function.documentFunction() instanceof DocumentFunction.ScriptScore(ScriptRequest script)) {
      return NaiveScript.evaluateScript(script, mapping, document, score) * function.weight();
    }
    if (function.documentFunction() instanceof DocumentFunction.RandomScore random) {
      byte[] input =
          ByteBuffer.allocate(16)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putLong(DocumentIds.computeHash(random.seed()))
              .putLong(DocumentIds.computeHash(document.getId()))
              .array();
      return (double) (DocumentIds.computeHash(input, 0, input.length) >>> 40)
          * 0x1p-24
          * function.weight();
    }
    ScoreFunction.FieldValueFactor factor =
        (ScoreFunction.FieldValueFactor) function.valueFunction();
    if (factor == null) {
      return function.weight();
    }
    double[] numbers = document.listNumbers(mapping.findField(factor.field()));
    return factor
            .modifier()
            .apply((numbers.length == 0 ? factor.missing() : numbers[0]) * factor.factor())
        * function.weight();
  }

  private Evaluator scoreBm25(
      FieldMapping field,
      float boost,
      long[] documentFrequencies,
      ToLongFunction<NaiveDocument> frequency) {
    SimScorer scorer = createScorer(field, boost, documentFrequencies);
    return document -> {
      long count = frequency.applyAsLong(document);
      return count == 0
          ? null
          : scorer.score((float) count, SmallFloat.intToByte4(document.listTerms(field).size()));
    };
  }

  private SimScorer createScorer(FieldMapping field, float boost, long[] documentFrequencies) {
    long documentCount =
        Math.max(
            1, corpus.stream().filter(document -> !document.listTerms(field).isEmpty()).count());
    long tokenCount =
        Math.max(1, corpus.stream().mapToLong(document -> document.listTerms(field).size()).sum());
    // A blended frequency can exceed the field's document count.
    long highestFrequency =
        Math.max(documentCount, Arrays.stream(documentFrequencies).max().orElseThrow());
    BM25Similarity similarity =
        new BM25Similarity() {
          @Override
          protected float idf(long docFreq, long docCount) {
            return super.idf(docFreq, highestFrequency);
          }
        };
    return similarity.scorer(
        boost,
        new CollectionStatistics(
            field.name(), documentCount, documentCount, tokenCount, tokenCount),
        Arrays.stream(documentFrequencies)
            .mapToObj(
                count -> new TermStatistics(new BytesRef(), Math.max(1, count), Math.max(1, count)))
            .toArray(TermStatistics[]::new));
  }

  private long findHighestFrequency(FieldMapping field, String word, int maxEdits) {
    if (maxEdits == 0) {
      return countDocuments(field, word);
    }
    return corpus.stream()
        .flatMap(document -> document.listTerms(field).stream())
        .distinct()
        .filter(term -> computeEditDistance(word, term) <= maxEdits)
        .mapToLong(term -> countDocuments(field, term))
        .max()
        .orElse(0);
  }

  private long countDocuments(FieldMapping field, String term) {
    return corpus.stream().filter(document -> document.listTerms(field).contains(term)).count();
  }

  private Evaluator matchTerms(String fieldName, Predicate<String> isMatch, float boost) {
    FieldMapping field = mapping.findField(fieldName);
    return scoreConstantly(document -> document.listTerms(field).stream().anyMatch(isMatch), boost);
  }

  private static Evaluator scoreConstantly(Predicate<NaiveDocument> isMatch, float score) {
    return document -> isMatch.test(document) ? score : null;
  }

  private static Evaluator addScores(
      List<Evaluator> required, List<Evaluator> optional, int minimumOptionalCount) {
    return document -> {
      List<Float> scores = listScores(required, document);
      List<Float> optionalScores = listScores(optional, document);
      return scores.size() < required.size() || optionalScores.size() < minimumOptionalCount
          ? null
          : Stream.concat(scores.stream(), optionalScores.stream()).reduce(0f, Float::sum);
    };
  }

  private static Evaluator takeMaximum(List<Evaluator> clauses, float tieBreaker) {
    return document -> {
      List<Float> scores = listScores(clauses, document);
      float best = 0;
      float otherSum = 0;
      for (float score : scores) {
        otherSum += Math.min(best, score);
        best = Math.max(best, score);
      }
      return scores.isEmpty() ? null : best + tieBreaker * otherSum;
    };
  }

  private static List<Float> listScores(List<Evaluator> clauses, NaiveDocument document) {
    return clauses.stream().map(clause -> clause.score(document)).filter(Objects::nonNull).toList();
  }

  /** The optimal string alignment distance. */
  private static int computeEditDistance(String left, String right) {
    int[][] distances = new int[left.length() + 1][right.length() + 1];
    for (int i = 0; i <= left.length(); i++) {
      for (int j = 0; j <= right.length(); j++) {
        if (i == 0 || j == 0) {
          distances[i][j] = i + j;
          continue;
        }
        int substitution =
            distances[i - 1][j - 1] + (left.charAt(i - 1) == right.charAt(j - 1) ? 0 : 1);
        distances[i][j] =
            Math.min(substitution, Math.min(distances[i - 1][j], distances[i][j - 1]) + 1);
        if (i > 1
            && j > 1
            && left.charAt(i - 1) == right.charAt(j - 2)
            && left.charAt(i - 2) == right.charAt(j - 1)) {
          distances[i][j] = Math.min(distances[i][j], distances[i - 2][j - 2] + 1);
        }
      }
    }
    return distances[left.length()][right.length()];
  }
}
