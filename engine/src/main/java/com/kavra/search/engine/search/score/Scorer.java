package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scoring part of a query in one leaf. Not thread-safe.
 *
 * <p>A score is a function of the document and of cluster-wide statistics only: clauses are
 * combined in the order of the query, whatever their cost in this leaf (I7).
 *
 * <p>The caller may take {@linkplain TermScorer#takeTier tiers} of the best documents of single
 * terms, and evaluate them completely. Bounds then hold for the <em>remaining</em> documents, those
 * in no tier that was taken. It may also {@linkplain TermScorer#raiseMinNorm restrict} them to
 * those of some least length.
 */
public abstract class Scorer {
  /** The score of a document that does not match. Every other score is finite and not negative. */
  public static final float NO_MATCH = Float.NEGATIVE_INFINITY;

  private final Matcher matcher;

  Scorer(Matcher matcher) {
    this.matcher = matcher;
  }

  /** Returns the documents that have a score. */
  public final Matcher getMatcher() {
    return matcher;
  }

  /** Sets {@code scores[i]} to the score of {@code documents[i]}, or to {@link #NO_MATCH}. */
  public abstract void score(int[] documents, int count, float[] scores, Scratch scratch);

  /**
   * Like {@link #score}, for documents that {@link #getMatcher} or {@link #matchCompetitive} has
   * matched, which need fewer tests.
   */
  public void scoreCandidates(int[] documents, int count, float[] scores, Scratch scratch) {
    score(documents, count, scores, scratch);
  }

  /** Returns an upper bound of the score of the remaining documents. */
  public abstract float getUpperBound();

  /** Returns a matcher of at least the remaining documents that score {@code minScore} or more. */
  public Matcher matchCompetitive(float minScore) {
    return getUpperBound() < minScore ? Matcher.NONE : matcher;
  }

  /**
   * Returns a scorer that may be cheaper. It gives the same score to each remaining document that
   * scores {@code minScore} or more, and no higher one to any other.
   */
  public Scorer removeUncompetitive(float minScore) {
    return this;
  }

  /** Returns whether every match has the same score. */
  public boolean isConstant() {
    return false;
  }

  /** Passes the scorer of each term to {@code visitor}. */
  public abstract void visitTerms(Consumer<TermScorer> visitor);

  /**
   * Returns sums such that each remaining match scores at most one that it satisfies, or none if
   * the score has no such bounds.
   */
  public List<ScoreSum> listScoreSums() {
    return List.of();
  }

  /** Returns the term whose next tier lowers the bound most for its size, if any has a tier. */
  public @Nullable TermScorer selectTerm() {
    return null;
  }

  /** Implements {@link #score} for a scorer that has its own {@link #scoreCandidates}. */
  final void scoreMatchesOnly(int[] documents, int count, float[] scores, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int matchCount = matcher.findMatches(documents, count, batchIndexes, scratch);
    Arrays.fill(scores, 0, count, NO_MATCH);
    if (matchCount > 0) {
      int[] matches = scratch.borrowInts();
      float[] matchScores = scratch.borrowFloats();
      for (int i = 0; i < matchCount; i++) {
        matches[i] = documents[batchIndexes[i]];
      }
      scoreCandidates(matches, matchCount, matchScores, scratch);
      for (int i = 0; i < matchCount; i++) {
        scores[batchIndexes[i]] = matchScores[i];
      }
      scratch.release(matchScores);
      scratch.release(matches);
    }
    scratch.release(batchIndexes);
  }

  /** Sets the scores of the documents that {@code filter} does not match to {@link #NO_MATCH}. */
  static void applyFilter(
      Matcher filter, int[] documents, int count, float[] scores, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    Arrays.fill(marks, 0, count, 0);
    filter.mark(documents, count, marks, scratch);
    for (int i = 0; i < count; i++) {
      scores[i] = marks[i] == 0 ? NO_MATCH : scores[i];
    }
    scratch.release(marks);
  }

  static Matcher[] listMatchers(Scorer[] scorers) {
    Matcher[] matchers = new Matcher[scorers.length];
    for (int i = 0; i < scorers.length; i++) {
      matchers[i] = scorers[i].matcher;
    }
    return matchers;
  }

  /** Returns the scorers that match any document. The others add nothing to a sum or a maximum. */
  static Scorer[] listNonEmpty(Scorer[] scorers) {
    Scorer[] nonEmpty = new Scorer[scorers.length];
    int size = 0;
    for (Scorer scorer : scorers) {
      if (scorer.matcher != Matcher.NONE) {
        nonEmpty[size++] = scorer;
      }
    }
    return size == scorers.length ? scorers : Arrays.copyOf(nonEmpty, size);
  }
}
