package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The intersection of matchers. It enumerates either one leading clause, or the intersection of the
 * words of several, and probes the other clauses with the result.
 */
public final class Conjunction extends Matcher {
  /** In the order of probing: cheap and selective clauses first. */
  private final Matcher[] clauses;

  private final Matcher lead;
  private final Matcher[] probedClauses;

  private Conjunction(
      Matcher[] clauses, Matcher lead, Matcher[] probedClauses, float density, float scanNanos) {
    super(
        density,
        scanNanos,
        estimateProbeNanos(clauses),
        probedClauses.length == 0
            ? lead.getWordNanos()
            : scanNanos + WORD_OPERATION_NANOS + density);
    this.clauses = clauses;
    this.lead = lead;
    this.probedClauses = probedClauses;
  }

  /** Returns the intersection of {@code matchers}, which is {@link #ALL} if there are none. */
  public static Matcher intersect(Matcher... matchers) {
    int clauseCount = 0;
    Matcher onlyOperand = ALL;
    int operandCount = 0;
    for (Matcher matcher : matchers) {
      if (matcher == NONE) {
        return NONE;
      }
      if (matcher != ALL) {
        clauseCount += matcher instanceof Conjunction nested ? nested.clauses.length : 1;
        onlyOperand = matcher;
        operandCount++;
      }
    }
    if (operandCount <= 1) {
      return onlyOperand;
    }
    Matcher[] clauses = new Matcher[clauseCount];
    int size = 0;
    for (Matcher matcher : matchers) {
      if (matcher instanceof Conjunction nested) {
        for (Matcher clause : nested.clauses) {
          insertInProbeOrder(clauses, size++, clause);
        }
      } else if (matcher != ALL) {
        insertInProbeOrder(clauses, size++, matcher);
      }
    }
    return plan(clauses);
  }

  /** Returns the intersection of those clauses of {@code matcher} that {@code selector} accepts. */
  public static Matcher selectClauses(Matcher matcher, Predicate<Matcher> selector) {
    if (!(matcher instanceof Conjunction conjunction)) {
      return selector.test(matcher) ? matcher : ALL;
    }
    Matcher[] selected = new Matcher[conjunction.clauses.length];
    int selectedCount = 0;
    for (Matcher clause : conjunction.clauses) {
      if (selector.test(clause)) {
        selected[selectedCount++] = clause;
      }
    }
    return selectedCount == selected.length
        ? matcher
        : intersect(Arrays.copyOf(selected, selectedCount));
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainAll(clauses, documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    markByIndexes(documents, count, marks, scratch);
  }

  @Override
  public int findMatches(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] survivors = scratch.borrowInts();
    int[] survivorIndexes = scratch.borrowInts();
    int matchCount = clauses[0].findMatches(documents, count, batchIndexes, scratch);
    for (int clause = 1; clause < clauses.length && matchCount > 0; clause++) {
      for (int i = 0; i < matchCount; i++) {
        survivors[i] = documents[batchIndexes[i]];
      }
      matchCount = clauses[clause].findMatches(survivors, matchCount, survivorIndexes, scratch);
      for (int i = 0; i < matchCount; i++) {
        batchIndexes[i] = batchIndexes[survivorIndexes[i]];
      }
    }
    scratch.release(survivorIndexes);
    scratch.release(survivors);
    return matchCount;
  }

  @Override
  public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
    lead.scan(
        from,
        to,
        scratch,
        (documents, count) -> {
          int keptCount = retainAll(probedClauses, documents, count, scratch);
          if (keptCount > 0) {
            consumer.accept(documents, keptCount);
          }
        });
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    if (probedClauses.length == 0) {
      lead.fillWords(from, to, words, scratch);
    } else {
      fillWordsByScan(from, to, words, scratch);
    }
  }

  private static int retainAll(Matcher[] clauses, int[] documents, int count, Scratch scratch) {
    int keptCount = count;
    for (int i = 0; i < clauses.length && keptCount > 0; i++) {
      keptCount = clauses[i].retain(documents, keptCount, scratch);
    }
    return keptCount;
  }

  private static void insertInProbeOrder(Matcher[] clauses, int size, Matcher clause) {
    int index = size;
    while (index > 0 && getProbeRank(clauses[index - 1]) > getProbeRank(clause)) {
      clauses[index] = clauses[index - 1];
      index--;
    }
    clauses[index] = clause;
  }

  /** Returns the cost of probing for each document that the clause rejects. */
  private static float getProbeRank(Matcher clause) {
    return clause.getProbeNanos() / Math.max(1 - clause.getDensity(), 0.01f);
  }

  private static Matcher plan(Matcher[] clauses) {
    float densityProduct = 1;
    float minDensity = 1;
    Matcher lead = clauses[0];
    for (Matcher clause : clauses) {
      densityProduct *= clause.getDensity();
      minDensity = Math.min(minDensity, clause.getDensity());
      lead = estimateLeadNanos(clause) < estimateLeadNanos(lead) ? clause : lead;
    }
    // Between independence and full correlation: the words of a search tend to occur together.
    float density = (float) Math.sqrt(densityProduct * minDensity);
    Matcher[] probed = new Matcher[clauses.length - 1];
    int probedCount = 0;
    List<Matcher> wordClauses = null;
    float leadDensity = lead.getDensity();
    float setupNanos =
        Math.max(0, estimateWordScanNanos(lead.getWordNanos(), 0) - lead.getScanNanos());
    boolean isLeadSkipped = false;
    for (Matcher clause : clauses) {
      if (clause == lead && !isLeadSkipped) {
        isLeadSkipped = true;
      } else if (clause.getAndWordNanos() + setupNanos < leadDensity * clause.getProbeNanos()) {
        wordClauses = wordClauses == null ? new ArrayList<>(List.of(lead)) : wordClauses;
        wordClauses.add(clause);
        leadDensity *= clause.getDensity();
        setupNanos = 0;
      } else {
        probed[probedCount++] = clause;
      }
    }
    if (wordClauses != null) {
      lead = WordIntersection.create(wordClauses, leadDensity);

      probed = Arrays.copyOf(probed, probedCount);
    }
    float scanNanos = lead.getScanNanos() + leadDensity * estimateProbeNanos(probed);
    return new Conjunction(clauses, lead, probed, density, scanNanos);
  }

  private static float estimateLeadNanos(Matcher clause) {
    return clause.getScanNanos() + 2 * clause.getDensity();
  }

  private static float estimateProbeNanos(Matcher[] clauses) {
    float nanos = 0;
    float survivingShare = 1;
    for (Matcher clause : clauses) {
      nanos += survivingShare * clause.getProbeNanos();
      survivingShare *= clause.getDensity();
    }
    return nanos;
  }

  /** An intersection that is enumerated through the words of all its clauses. */
  private static final class WordIntersection extends Matcher {
    private final Matcher[] clauses;

    private WordIntersection(Matcher[] clauses, float density, float wordNanos) {
      super(density, estimateProbeNanos(clauses), wordNanos);
      this.clauses = clauses;
    }

    static Matcher create(List<Matcher> clauses, float density) {
      float wordNanos = clauses.getFirst().getWordNanos();
      for (int i = 1; i < clauses.size(); i++) {
        wordNanos += clauses.get(i).getAndWordNanos();
      }
      return new WordIntersection(clauses.toArray(Matcher[]::new), density, wordNanos);
    }

    @Override
    public int retain(int[] documents, int count, Scratch scratch) {
      return retainAll(clauses, documents, count, scratch);
    }

    @Override
    void fillWords(int from, int to, long[] words, Scratch scratch) {
      clauses[0].fillWords(from, to, words, scratch);
      for (int i = 1; i < clauses.length; i++) {
        clauses[i].andWords(from, to, words, scratch);
      }
    }
  }
}
