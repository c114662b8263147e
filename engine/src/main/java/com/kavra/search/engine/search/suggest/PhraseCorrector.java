package com.kavra.search.engine.search.suggest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.suggest.SuggestionEntry.Correction;
import com.kavra.search.model.search.Highlight;
import com.kavra.search.model.search.Suggestion;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines the candidates of single words into phrases. A phrase scores by the similarity of its
 * words to those typed, and by an n-gram model with stupid backoff over document frequencies.
 *
 * @param hasShingles whether the field has runs of words as terms, without which the model has only
 *     single words
 */
record PhraseCorrector(
    Suggestion.Phrase options,
    String field,
    boolean hasShingles,
    List<String> words,
    Map<String, List<Correction>> candidatesByWord) {
  /** OpenSearch's {@code token_limit}. */
  private static final int MAX_WORD_COUNT = 9;

  private static final int MAX_VARIANT_COUNT = 256;
  private static final double BACKOFF_DISCOUNT = 0.4;

  /** The first words of a phrase, and the sum of the logarithms of their similarities. */
  private record Variant(List<String> words, int errorCount, double logSimilarity) {
    Variant appendWord(String word, int addedErrorCount, double similarity) {
      return new Variant(
          ImmutableList.<String>builder().addAll(words).add(word).build(),
          errorCount + addedErrorCount,
          logSimilarity + Math.log10(similarity));
    }
  }

  CompletableFuture<List<Correction>> findCorrections(CountSource counts) {
    if (words.size() > MAX_WORD_COUNT
        || words.isEmpty()
        || (options.confidence() >= 1
            && candidatesByWord.values().stream().allMatch(List::isEmpty))) {
      return completedFuture(List.of());
    }
    return counts
        .runOnWorker(this::listVariants)
        .thenCompose(
            variants ->
                counts
                    .countKeys(listKeys(variants))
                    .thenCompose(
                        table -> counts.runOnWorker(() -> selectCorrections(variants, table))));
  }

  /** Returns the text as typed, followed by the variants with the fewest and smallest changes. */
  private List<Variant> listVariants() {
    int maxErrorCount =
        Math.max(
            1,
            options.maxErrors() >= 1
                ? (int) options.maxErrors()
                : Math.round(options.maxErrors() * words.size()));
    List<Variant> variants = List.of(new Variant(List.of(), 0, 0));
    for (String word : words) {
      List<Variant> extended = new ArrayList<>();
      for (Variant variant : variants) {
        CurrentTask.pollPreemption();
        extended.add(variant.appendWord(word, 0, options.realWordLikelihood()));
        if (variant.errorCount < maxErrorCount) {
          candidatesByWord
              .getOrDefault(word, List.of())
              .forEach(
                  candidate ->
                      extended.add(variant.appendWord(candidate.text(), 1, candidate.score())));
        }
      }
      variants =
          extended.stream()
              .collect(
                  Comparators.least(
                      MAX_VARIANT_COUNT,
                      Comparator.comparingInt(Variant::errorCount)
                          .thenComparingDouble(variant -> -variant.logSimilarity)));
    }
    return variants;
  }

  private List<StatisticsKey> listKeys(List<Variant> variants) {
    Set<StatisticsKey> keys = new LinkedHashSet<>(List.of(createTotalKey()));
    for (Variant variant : variants) {
      for (int end = 1; end <= words.size(); end++) {
        for (int start = getGramStart(end); start < end; start++) {
          keys.add(
              new StatisticsKey(
                  StatisticsKey.Kind.DOCUMENT_FREQUENCY,
                  field,
                  String.join(" ", variant.words.subList(start, end))));
        }
      }
    }
    return List.copyOf(keys);
  }

  private List<Correction> selectCorrections(List<Variant> variants, CountTable table) {
    float minScore = options.confidence() * computeScore(variants.getFirst(), table);
    return SuggestionEntry.selectBest(
        variants.stream()
            .map(
                variant ->
                    new Correction(
                        String.join(" ", variant.words),
                        computeScore(variant, table),
                        0,
                        highlightChanges(variant)))
            .filter(correction -> correction.score() > minScore),
        options.size(),
        /* sortsByFrequency= */ false);
  }

  private float computeScore(Variant variant, CountTable table) {
    double logScore = variant.logSimilarity;
    for (int end = 1; end <= words.size(); end++) {
      logScore +=
          Math.log10(estimateProbability(variant.words.subList(getGramStart(end), end), table));
    }
    // OpenSearch mixes the two bases too.
    return (float) Math.exp(logScore);
  }

  /** Returns the probability of the last word of {@code gram} after the others. */
  private double estimateProbability(List<String> gram, CountTable table) {
    double frequency = getFrequency(gram, table);
    if (gram.size() == 1) {
      return (1 + frequency) / (1 + (double) table.getValue(createTotalKey()));
    }
    return frequency == 0
        ? BACKOFF_DISCOUNT * estimateProbability(gram.subList(1, gram.size()), table)
        : frequency / Math.max(frequency, getFrequency(gram.subList(0, gram.size() - 1), table));
  }

  private double getFrequency(List<String> gram, CountTable table) {
    String term = String.join(" ", gram);
    return table
        .listFrequencies(field, TermPattern.Listed.fromTerms(List.of(term)))
        .getOrDefault(term, 0L)
        .doubleValue();
  }

  private @Nullable String highlightChanges(Variant variant) {
    if (options.preTag() == null) {
      return null;
    }
    IntPredicate isChanged =
        i -> i >= 0 && i < words.size() && !variant.words.get(i).equals(words.get(i));
    boolean escapesHtml = Highlight.hasHtmlTags(options.preTag(), options.postTag());
    StringJoiner text = new StringJoiner(" ");
    for (int i = 0; i < words.size(); i++) {
      text.add(
          (isChanged.test(i) && !isChanged.test(i - 1) ? options.preTag() : "")
              + (escapesHtml
                  ? Highlight.escapeHtmlText(variant.words.get(i))
                  : variant.words.get(i))
              + (isChanged.test(i) && !isChanged.test(i + 1) ? options.postTag() : ""));
    }
    return text.toString();
  }

  private int getGramStart(int end) {
    return Math.max(0, end - (hasShingles ? options.gramSize() : 1));
  }

  private StatisticsKey createTotalKey() {
    return new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, field, "");
  }
}
