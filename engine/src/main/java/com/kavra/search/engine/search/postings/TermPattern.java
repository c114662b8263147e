package com.kavra.search.engine.search.postings;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.engine.postings.FieldTerms;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** A set of terms, defined without reference to any index. Immutable, and equal by value. */
public sealed interface TermPattern
    permits TermPattern.Listed,
        TermPattern.Between,
        TermPattern.AnyGlob,
        TermPattern.Fuzzy,
        TermExpression {
  /** Returns whether {@code term} is in the set. */
  boolean matchesTerm(BytesRef term);

  /** Like {@link #matchesTerm(BytesRef)}, for a term that is decoded already. */
  default boolean matchesTerm(String term) {
    return matchesTerm(new BytesRef(term));
  }

  /** Returns a new cursor over the terms of {@code terms} that are in the set, in order. */
  TermCursor openCursor(FieldTerms terms);

  /** Returns the approximate heap size. */
  long getMemoryBytes();

  /** The terms of a list, which is sorted and distinct. */
  record Listed(List<BytesRef> sortedTerms) implements TermPattern {
    /** Returns the set of {@code terms}. */
    public static Listed fromTerms(Collection<String> terms) {
      return new Listed(PackedTerms.sortDistinct(terms));
    }

    @Override
    public boolean matchesTerm(BytesRef term) {
      return Collections.binarySearch(sortedTerms, term) >= 0;
    }

    @Override
    public TermCursor openCursor(FieldTerms terms) {
      return TermCursor.seekEach(terms, sortedTerms);
    }

    @Override
    public long getMemoryBytes() {
      return sortedTerms.stream().mapToLong(term -> 48 + term.length).sum();
    }
  }

  /** The terms between two bounds. A null bound is open. */
  record Between(
      @Nullable BytesRef lower,
      boolean includeLower,
      @Nullable BytesRef upper,
      boolean includeUpper)
      implements TermPattern {
    @Override
    public boolean matchesTerm(BytesRef term) {
      return (lower == null
              || (includeLower ? term.compareTo(lower) >= 0 : term.compareTo(lower) > 0))
          && isBelowUpper(term);
    }

    @Override
    public TermCursor openCursor(FieldTerms terms) {
      BytesRef first = lower == null ? new BytesRef() : lower;
      return TermCursor.scanFrom(terms, first, this::isBelowUpper, this::matchesTerm);
    }

    @Override
    public long getMemoryBytes() {
      return (lower == null ? 0L : lower.length) + (upper == null ? 0L : upper.length);
    }

    private boolean isBelowUpper(BytesRef term) {
      return upper == null
          || (includeUpper ? term.compareTo(upper) <= 0 : term.compareTo(upper) < 0);
    }
  }

  /** The terms that match any of some globs. */
  record AnyGlob(List<Glob> globs) implements TermPattern {
    @Override
    public boolean matchesTerm(BytesRef term) {
      for (Glob glob : globs) {
        if (glob.matches(term)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public TermCursor openCursor(FieldTerms terms) {
      BytesRef prefix = globs.size() == 1 ? globs.getFirst().getLiteralPrefix() : new BytesRef();
      return TermCursor.scanPrefix(terms, prefix, this::matchesTerm);
    }

    @Override
    public long getMemoryBytes() {
      return globs.stream().mapToLong(Glob::getMemoryBytes).sum();
    }
  }

  /** The terms within {@code maxEdits}, which is at most 2, of {@code text}. */
  record Fuzzy(String text, int maxEdits, int prefixLength, boolean transpositions)
      implements TermPattern {
    /** The time and memory to build an automaton grow with the text, and the build cannot yield. */
    private static final int MAX_AUTOMATON_TEXT_LENGTH = 24;

    /** An automaton takes about a millisecond to build, and each leaf needs the same one. */
    private static final Cache<Fuzzy, CompiledAutomaton> AUTOMATA =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(8 << 20)
            .weigher((Fuzzy _, CompiledAutomaton automaton) -> (int) automaton.ramBytesUsed())
            .build();

    public Fuzzy withMaxEdits(int newMaxEdits) {
      return new Fuzzy(text, newMaxEdits, prefixLength, transpositions);
    }

    @Override
    public boolean matchesTerm(BytesRef term) {
      // A char has at least one byte, and an edit removes at most two chars.
      return term.length >= text.length() - 2 * maxEdits && matchesTerm(term.utf8ToString());
    }

    @Override
    public boolean matchesTerm(String term) {
      EditDistance distance = new EditDistance(text, term, transpositions);
      if (distance.computeLowerBound() > maxEdits) {
        return false;
      }
      String prefix = getPrefix();
      return term.startsWith(prefix)
          && distance.isWithin(prefix.length(), prefix.length(), maxEdits);
    }

    @Override
    public TermCursor openCursor(FieldTerms terms) {
      if (text.length() > MAX_AUTOMATON_TEXT_LENGTH) {
        return TermCursor.scanPrefix(terms, new BytesRef(getPrefix()), this::matchesTerm);
      }
      // Not built inside the cache, whose lock would block other workers.
      CompiledAutomaton automaton = AUTOMATA.getIfPresent(this);
      if (automaton == null) {
        automaton = FuzzyQuery.getFuzzyAutomaton(text, maxEdits, prefixLength, transpositions);
        AUTOMATA.put(this, automaton);
      }
      return new AutomatonCursor(terms, automaton.getByteRunnable());
    }

    private String getPrefix() {
      int codePointCount = Math.min(prefixLength, text.codePointCount(0, text.length()));
      return text.substring(0, text.offsetByCodePoints(0, codePointCount));
    }

    @Override
    public long getMemoryBytes() {
      return text.length();
    }
  }
}
