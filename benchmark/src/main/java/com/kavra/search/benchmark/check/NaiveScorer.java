package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import com.kavra.search.benchmark.workload.TextQuery.Mode;
import java.util.Arrays;
import java.util.List;

/**
 * BM25 for one keyword query.
 *
 * <p>A server's term weights may lag or count deleted documents, so scores cannot be compared
 * exactly. Order often can: a listing whose term-frequency factor is at least another's for every
 * word scores higher under any positive weights. {@link #mustOutscore} tests that.
 */
final class NaiveScorer {
  private static final double K1 = 1.2;
  private static final double B = 0.75;

  /** Absorbs a small error in the average field length. */
  private static final double ORDER_MARGIN = 1.01;

  /** A text field, with its average length in words. */
  record Field(boolean isTitle, double averageLength) {
    Text getText(Listing listing) {
      return isTitle ? listing.title() : listing.description();
    }
  }

  private final TextQuery.Words query;
  private final boolean usesPopularity;
  private final List<Field> fields;

  NaiveScorer(TextQuery.Words query, Search.Sort sort, Field title, Field description) {
    this.usesPopularity = sort == Search.Sort.RELEVANCE_TIMES_POPULARITY;
    this.query = query;
    this.fields =
        switch (query.mode()) {
          case ALL_WORDS, ANY_WORD, TITLE_PHRASE -> List.of(title);
          case SEVERAL_FIELDS -> List.of(title, description);
          case DESCRIPTION_PHRASE -> List.of(description);
        };
  }

  /** Returns zeroed document frequencies, one for each field and word. */
  int[] createDocumentFrequencies() {
    return new int[fields.size() * query.words().getLength()];
  }

  void addDocumentFrequencies(Listing listing, int[] documentFrequencies) {
    int index = 0;
    for (Field field : fields) {
      for (int word = 0; word < query.words().getLength(); word++) {
        int frequency = field.getText(listing).countTerm(query.words().getTermId(word));
        documentFrequencies[index++] += Math.min(1, frequency);
      }
    }
  }

  double computeScore(Listing listing, int[] documentFrequencies, int listingCount) {
    double bestScore = 0;
    int index = 0;
    for (Field field : fields) {
      double score = 0;
      for (double factor : computeFrequencyFactors(field, listing)) {
        int frequency = documentFrequencies[index++];
        score += factor * Math.log(1 + (listingCount - frequency + 0.5) / (frequency + 0.5));
      }
      boolean isBoosted = query.mode() == Mode.SEVERAL_FIELDS && field.isTitle();
      bestScore = Math.max(bestScore, isBoosted ? score * TextQuery.Words.TITLE_BOOST : score);
    }
    return bestScore;
  }

  /** Returns whether {@code candidate} outscores {@code hit} whatever the term weights are. */
  boolean mustOutscore(Listing candidate, Listing hit) {
    for (Field field : fields) {
      double[] hitFactors = computeFrequencyFactors(field, hit);
      double hitSum = Arrays.stream(hitFactors).sum();
      if (hitSum == 0) {
        continue;
      }
      double[] candidateFactors = computeFrequencyFactors(field, candidate);
      for (int word = 0; word < hitFactors.length; word++) {
        if (candidateFactors[word] < hitFactors[word]) {
          return false;
        }
      }
      if (Arrays.stream(candidateFactors).sum() < hitSum * ORDER_MARGIN) {
        return false;
      }
    }
    return true;
  }

  private double[] computeFrequencyFactors(Field field, Listing listing) {
    Text text = field.getText(listing);
    Text words = query.words();
    double[] factors = new double[words.getLength()];
    if (query.mode() != Mode.ANY_WORD && !NaiveMatcher.containsAllWords(text, words)) {
      return factors;
    }
    boolean isPhrase = query.mode() == Mode.TITLE_PHRASE || query.mode() == Mode.DESCRIPTION_PHRASE;
    double lengthNorm = K1 * (1 - B + B * quantizeLength(text.getLength()) / field.averageLength());
    double weight = usesPopularity ? Math.log10(1.0 + listing.popularity()) : 1;
    for (int word = 0; word < factors.length; word++) {
      int frequency = isPhrase ? text.countPhrase(words) : text.countTerm(words.getTermId(word));
      factors[word] = weight * frequency / (frequency + lengthNorm);
    }
    return factors;
  }

  /** Lucene stores a length in one byte: 24 plus the rest rounded down to four significant bits. */
  private static int quantizeLength(int length) {
    int rest = length - 24;
    if (rest < 16) {
      return length;
    }
    int droppedBits = Integer.SIZE - Integer.numberOfLeadingZeros(rest) - 4;
    return 24 + (rest >> droppedBits << droppedBits);
  }
}
