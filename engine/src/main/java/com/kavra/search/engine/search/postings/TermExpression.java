package com.kavra.search.engine.search.postings;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.engine.analysis.RegexpTokens;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.InlineStep;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** A regular expression in Lucene's syntax, which matches whole terms. Immutable. */
public record TermExpression(String expression, boolean hasOptionalOperators, boolean ignoresCase)
    implements TermPattern {
  private static final int MAX_EXPRESSION_SIZE = 1000;

  /** Lucene's parser recurses into groups. */
  private static final int MAX_GROUP_DEPTH = 100;

  /** About the most states of a numeric interval such as {@code <1-2000>}. */
  private static final int INTERVAL_SIZE = 80;

  private static final int MAX_CACHED_BYTES = 8 << 20;

  /** Each leaf needs the same automaton, and a highlighter needs it for each token. */
  private static final Cache<TermExpression, Compiled> AUTOMATA =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((TermExpression _, Compiled compiled) -> compiled.memoryBytes())
          .build();

  /** An automaton over UTF-8 bytes would need a second determinization, which has no limit. */
  private record Compiled(CharacterRunAutomaton automaton, BytesRef commonPrefix, int memoryBytes)
      implements Predicate<BytesRef> {
    @Override
    public boolean test(BytesRef term) {
      return automaton.run(term.utf8ToString());
    }
  }

  /**
   * Returns {@link #matchesTerm} without its lookup, or throws a 400. The current task is charged
   * for the automaton.
   */
  public Predicate<BytesRef> createPredicate() {
    return findOrCompile();
  }

  @Override
  public boolean matchesTerm(BytesRef term) {
    return findOrCompile().test(term);
  }

  @Override
  public TermCursor openCursor(FieldTerms terms) {
    Compiled compiled = findOrCompile();
    return TermCursor.scanPrefix(terms, compiled.commonPrefix(), compiled);
  }

  @Override
  public long getMemoryBytes() {
    return expression.length();
  }

  private Compiled findOrCompile() {
    // Not built inside the cache, whose lock would block other workers.
    Compiled compiled = AUTOMATA.getIfPresent(this);
    if (compiled == null) {
      compiled = compileExpression();
      AUTOMATA.put(this, compiled);
    }
    return compiled;
  }

  private Compiled compileExpression() {
    InlineStep.requireWorker();
    try {
      checkArgument(
          expression.length() <= MAX_EXPRESSION_SIZE,
          "it has more than %s characters",
          MAX_EXPRESSION_SIZE);
      checkGroupDepth();
      RegExp parsed =
          new RegExp(
              expression,
              hasOptionalOperators ? RegExp.ALL : RegExp.NONE,
              ignoresCase ? RegExp.CASE_INSENSITIVE : 0);
      checkArgument(
          estimateSize(parsed) <= MAX_EXPRESSION_SIZE,
          "its repetitions expand to more than %s characters",
          MAX_EXPRESSION_SIZE);
      CurrentTask.pollPreemption();
      Automaton automaton =
          Operations.removeDeadStates(
              Operations.determinize(
                  parsed.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
      BytesRef commonPrefix = new BytesRef(Operations.getCommonPrefix(automaton));
      if (automaton.getNumStates() == 0) {
        // A run automaton needs an initial state, also for the empty language.
        automaton = new Automaton();
        automaton.createState();
      }
      long memoryBytes =
          automaton.ramBytesUsed()
              + (long) automaton.getNumStates() * automaton.getStartPoints().length * Integer.BYTES;
      checkArgument(
          memoryBytes <= MAX_CACHED_BYTES / 2,
          "its automaton needs more than %s bytes",
          MAX_CACHED_BYTES / 2);
      CurrentTask.reserveMemory(memoryBytes);
      return new Compiled(new CharacterRunAutomaton(automaton), commonPrefix, (int) memoryBytes);
    } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "invalid regular expression [%.100s]: %s", expression, e.getMessage());
    }
  }

  private void checkGroupDepth() {
    int depth = 0;
    boolean expectsOperand = false;
    for (String token : RegexpTokens.splitExpression(expression, hasOptionalOperators)) {
      depth =
          Math.max(
              0, depth + (token.equals("(") ? 1 : token.equals(")") && !expectsOperand ? -1 : 0));
      // There, the parser reads a closing parenthesis as a literal.
      expectsOperand = token.equals("|") || (hasOptionalOperators && token.equals("&"));
      checkArgument(
          depth <= MAX_GROUP_DEPTH, "its groups nest more than %s levels deep", MAX_GROUP_DEPTH);
    }
  }

  private static double estimateSize(@Nullable RegExp node) {
    if (node == null) {
      return 0;
    }
    double left = estimateSize(node.exp1);
    double right = estimateSize(node.exp2);
    return switch (node.kind) {
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> left * (Math.max(node.min, node.max) + 1.0);
      case REGEXP_INTERSECTION -> left * right;
      case REGEXP_INTERVAL -> INTERVAL_SIZE;
      case REGEXP_STRING -> Math.max(1, node.s.length());
      default -> Math.max(1, left + right);
    };
  }
}
