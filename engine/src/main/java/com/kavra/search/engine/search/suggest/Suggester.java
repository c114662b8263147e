package com.kavra.search.engine.search.suggest;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.suggest.SuggestionEntry.Correction;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.Suggestion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.BytesRef;

/**
 * Computes one suggestion in one index. The shards are asked only about words that can get a
 * correction.
 */
public final class Suggester {
  /** Each word that may be misspelled costs every shard a fuzzy search of its terms. */
  private static final int MAX_CORRECTED_WORD_COUNT = 10;

  private static final int MAX_TOKEN_COUNT = 512;
  private static final float MIN_SIMILARITY = 0.5f;

  private final Suggestion suggestion;
  private final Suggestion.Candidates options;
  private final CountSource counts;
  private final String field;
  private final List<Token> tokens;
  private final boolean hasShingles;
  private final boolean hasIndexedTerms;

  /** Set by the first step of {@link #findCorrections}. */
  private long documentCount;

  /** Analyzes the text, or throws a 400. */
  public Suggester(Suggestion suggestion, IndexSchema schema, CountSource counts) {
    FieldMapping mapped = schema.mapping().findField(suggestion.field());
    if (mapped == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "field [%s] of suggestion [%s] is not mapped", suggestion.field(), suggestion.name());
    }
    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(schema.analysis());
    TextAnalyzer analyzer =
        suggestion.analyzer() == null
            ? analyzers.getSearchAnalyzer(mapped)
            : analyzers.getAnalyzer(suggestion.analyzer());
    this.suggestion = suggestion;
    this.counts = counts;
    options = suggestion.candidates();
    field = mapped.name();
    hasIndexedTerms = mapped.isIndexed() && mapped.type().hasTerms();
    tokens = analyzer.listTokens(List.of(suggestion.text()));
    if (tokens.size() > MAX_TOKEN_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the text of suggestion [%s] may have at most %d tokens, got %d",
          suggestion.name(), MAX_TOKEN_COUNT, tokens.size());
    }
    hasShingles = tokens.stream().anyMatch(Suggester::isShingle);
  }

  public CompletableFuture<List<SuggestionEntry>> findCorrections() {
    if (!hasIndexedTerms) {
      return completedFuture(
          suggestion.phrase() == null
              ? tokens.stream().map(word -> createEntry(word, Map.of())).toList()
              : createPhraseEntries(List.of()));
    }
    List<Token> words = suggestion.phrase() == null ? tokens : listPhraseWords();
    List<String> terms = words.stream().map(Token::term).distinct().toList();
    return counts
        .countKeysAndDocuments(Lists.transform(terms, this::createKey))
        .thenCompose(
            counted -> {
              documentCount = counted.documentCount();
              return findCandidates(
                  terms.stream()
                      .filter(term -> isCorrectable(term, getFrequency(counted.table(), term)))
                      .limit(MAX_CORRECTED_WORD_COUNT)
                      .toList());
            })
        .thenCompose(
            candidates ->
                suggestion.phrase() == null
                    ? completedFuture(
                        words.stream().map(word -> createEntry(word, candidates)).toList())
                    : new PhraseCorrector(
                            suggestion.phrase(),
                            field,
                            hasShingles,
                            Lists.transform(words, Token::term),
                            candidates)
                        .findCorrections(counts)
                        .thenApply(this::createPhraseEntries));
  }

  private List<SuggestionEntry> createPhraseEntries(List<Correction> corrections) {
    return List.of(
        new SuggestionEntry(suggestion.text(), 0, suggestion.text().length(), corrections));
  }

  /** Returns the first single word at each position. */
  private List<Token> listPhraseWords() {
    Map<Integer, Token> wordsByPosition = new TreeMap<>();
    tokens.stream()
        .filter(token -> !isShingle(token))
        .forEach(token -> wordsByPosition.putIfAbsent(token.position(), token));
    return List.copyOf(wordsByPosition.values());
  }

  private CompletableFuture<Map<String, List<Correction>>> findCandidates(List<String> terms) {
    if (terms.isEmpty()) {
      return completedFuture(Map.of());
    }
    return counts
        .countKeys(
            terms.stream()
                .map(
                    term ->
                        new StatisticsKey(
                            StatisticsKey.Kind.FUZZY_FREQUENCY,
                            field,
                            "",
                            createPattern(term, options.maxEdits())))
                .toList())
        .thenCompose(
            table ->
                counts.runOnWorker(() -> Maps.toMap(terms, term -> selectCandidates(term, table))));
  }

  private List<Correction> selectCandidates(String term, CountTable table) {
    Map<String, Long> frequencies =
        table.listFrequencies(field, createPattern(term, options.maxEdits()));
    long ownFrequency = requireNonNullElse(frequencies.remove(term), 0L);
    if (!isCorrectable(term, ownFrequency)) {
      return List.of();
    }
    // As in OpenSearch, a count must be exceeded, and a share only reached.
    long minFrequency =
        Math.max(
            options.mode() == Suggestion.Mode.POPULAR ? ownFrequency + 1 : 0,
            (long)
                (toDocumentCount(options.minDocumentFrequency())
                    + (options.minDocumentFrequency() >= 1 ? 1.0 : 0)));
    return SuggestionEntry.selectBest(
        frequencies.entrySet().stream()
            // As in OpenSearch, two edits keep the first character even with a prefix_length of 0.
            .filter(
                entry ->
                    entry.getKey().codePoints().findFirst().equals(term.codePoints().findFirst())
                        || createPattern(term, 1).matchesTerm(new BytesRef(entry.getKey())))
            .map(
                entry ->
                    new Correction(
                        entry.getKey(),
                        computeSimilarity(term, entry.getKey()),
                        entry.getValue(),
                        null))
            .filter(
                correction ->
                    correction.frequency() >= minFrequency && correction.score() >= MIN_SIMILARITY),
        options.size(),
        options.sortsByFrequency());
  }

  private boolean isCorrectable(String term, long frequency) {
    return countCodePoints(term) >= options.minWordLength()
        && (double) frequency
            <= (options.mode() == Suggestion.Mode.MISSING
                ? 0
                : Math.ceil(toDocumentCount(options.maxTermFrequency())));
  }

  private float computeSimilarity(String term, String candidate) {
    int editCount = createPattern(term, 1).matchesTerm(new BytesRef(candidate)) ? 1 : 2;
    return 1 - (float) editCount / Math.min(countCodePoints(term), countCodePoints(candidate));
  }

  private float toDocumentCount(float countOrShare) {
    return countOrShare >= 1 ? countOrShare : countOrShare * (float) documentCount;
  }

  private TermPattern.Fuzzy createPattern(String term, int maxEdits) {
    return new TermPattern.Fuzzy(
        term, maxEdits, options.prefixLength(), /* transpositions= */ true);
  }

  private long getFrequency(CountTable table, String term) {
    return table.getValue(new StatisticsKey(StatisticsKey.Kind.EXACT_FREQUENCY, field, term));
  }

  private StatisticsKey createKey(String term) {
    return new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, field, term);
  }

  private static SuggestionEntry createEntry(Token word, Map<String, List<Correction>> candidates) {
    return new SuggestionEntry(
        word.term(),
        word.startOffset(),
        word.endOffset() - word.startOffset(),
        candidates.getOrDefault(word.term(), List.of()));
  }

  private static boolean isShingle(Token token) {
    return token.type().equals("shingle");
  }

  private static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }
}
