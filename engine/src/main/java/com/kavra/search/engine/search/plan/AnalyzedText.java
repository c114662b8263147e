package com.kavra.search.engine.search.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.search.postings.PhraseSlot;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/** The structure of a query text after analysis, independent of the field that it searches. */
sealed interface AnalyzedText {
  /** One word: a term, or several that are synonyms. */
  record Word(List<String> terms) implements AnalyzedText {}

  /** The start of a word. */
  record Prefix(String prefix) implements AnalyzedText {}

  /** A phrase of at least two slots. */
  record Phrase(List<PhraseSlot> slots) implements AnalyzedText {}

  /** At least one part, all of which must match if {@code isConjunction}. */
  record Group(List<AnalyzedText> parts, boolean isConjunction) implements AnalyzedText {}

  /** Returns this text with its last word as a prefix, unless that has one-word synonyms. */
  default AnalyzedText endWithPrefix(boolean isRoot) {
    if (!(this instanceof Group(List<AnalyzedText> parts, boolean isConjunction))) {
      return this instanceof Word(List<String> terms) && terms.size() == 1
          ? new Prefix(terms.getFirst())
          : this;
    }
    // Below the root, a disjunction has alternatives, each of which ends the text.
    List<AnalyzedText> changed = new ArrayList<>(parts);
    changed
        .subList(isRoot || isConjunction ? parts.size() - 1 : 0, parts.size())
        .replaceAll(part -> part.endWithPrefix(/* isRoot= */ false));
    return new Group(changed, isConjunction);
  }

  /** Returns the words of {@code text}, or null if it has no term. */
  static @Nullable AnalyzedText analyzeWords(
      TextAnalyzer analyzer, String text, MatchOptions options) {
    boolean isConjunction = options.operator() == Operator.AND;
    List<PhraseSlot> slots = listSlots(analyzer, text);
    if (slots == null) {
      Query query =
          buildWithSynonyms(
              analyzer,
              builder -> {
                builder.setAutoGenerateMultiTermSynonymsPhraseQuery(options.synonymPhrases());
                return builder.createBooleanQuery(
                    "",
                    text,
                    isConjunction ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD);
              });
      return convert(query);
    }
    List<AnalyzedText> words = new ArrayList<>(slots.size());
    for (PhraseSlot slot : slots) {
      words.add(new Word(slot.terms()));
    }
    return words.isEmpty() ? null : group(words, isConjunction);
  }

  /** Returns the alternative phrases of {@code text}, or null if it has no term. */
  static @Nullable AnalyzedText analyzePhrase(TextAnalyzer analyzer, String text) {
    List<PhraseSlot> slots = listSlots(analyzer, text);
    if (slots == null) {
      return convert(buildWithSynonyms(analyzer, builder -> builder.createPhraseQuery("", text)));
    }
    return slots.isEmpty() ? null : fromSlots(slots);
  }

  /** Returns one slot for each token, or null if tokens overlap, as synonyms do. */
  private static @Nullable List<PhraseSlot> listSlots(TextAnalyzer analyzer, String text) {
    List<PhraseSlot> slots = new ArrayList<>();
    analyzer.analyze(
        text,
        (utf8, offset, length, increment) -> {
          int position = slots.isEmpty() ? 0 : slots.getLast().position() + increment;
          slots.add(new PhraseSlot(position, List.of(new String(utf8, offset, length, UTF_8))));
          ClauseCounter.checkCount(slots.size());
        });
    for (int i = 1; i < slots.size(); i++) {
      if (slots.get(i).position() == slots.get(i - 1).position()) {
        return null;
      }
    }
    return slots;
  }

  /** Lets Lucene enumerate the paths through the token graph. */
  private static Query buildWithSynonyms(
      TextAnalyzer analyzer, Function<QueryBuilder, Query> queryFactory) {
    try {
      return queryFactory.apply(analyzer.createQueryBuilder());
    } catch (IndexSearcher.TooManyClauses | IllegalArgumentException e) {
      throw ErrorType.INVALID_QUERY.createException(
          "the synonyms of the query text have too many combinations: %s", e.getMessage());
    }
  }

  private static AnalyzedText convert(Query query) {
    return switch (query) {
      case TermQuery term -> new Word(List.of(term.getTerm().text()));
      case SynonymQuery synonyms -> new Word(listTexts(synonyms.getTerms()));
      case PhraseQuery phrase ->
          fromSlots(phrase.getPositions(), index -> List.of(phrase.getTerms()[index]));
      case MultiPhraseQuery phrase ->
          fromSlots(phrase.getPositions(), index -> List.of(phrase.getTermArrays()[index]));
      // A group of one part stays, so that minimum_should_match counts it and not its synonyms.
      case BooleanQuery bool ->
          new Group(
              bool.clauses().stream().map(clause -> convert(clause.query())).toList(),
              bool.clauses().getFirst().isRequired());
      default -> throw new IllegalStateException("unexpected query " + query);
    };
  }

  private static AnalyzedText fromSlots(int[] positions, IntFunction<List<Term>> termsByIndex) {
    return fromSlots(
        IntStream.range(0, positions.length)
            .mapToObj(
                index -> new PhraseSlot(positions[index], listTexts(termsByIndex.apply(index))))
            .toList());
  }

  private static AnalyzedText fromSlots(List<PhraseSlot> slots) {
    return slots.size() == 1 ? new Word(slots.getFirst().terms()) : new Phrase(slots);
  }

  private static AnalyzedText group(List<AnalyzedText> parts, boolean isConjunction) {
    return parts.size() == 1 ? parts.getFirst() : new Group(parts, isConjunction);
  }

  private static List<String> listTexts(List<Term> terms) {
    return terms.stream().map(Term::text).distinct().toList();
  }
}
