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
  /** One word: a term, several that are synonyms, or none where a filter has cut a token graph. */
  record Word(List<String> terms) implements AnalyzedText {}

  /** The start of a word. */
  record Prefix(String prefix) implements AnalyzedText {}

  /** A phrase of at least two slots. */
  record Phrase(List<PhraseSlot> slots) implements AnalyzedText {}

  /** A word or a phrase whose last term is a prefix, scored as in {@code match_phrase_prefix}. */
  record PhrasePrefix(AnalyzedText text) implements AnalyzedText {}

  /** At least one part, all of which must match if {@code isConjunction}. */
  record Group(List<AnalyzedText> parts, boolean isConjunction) implements AnalyzedText {}

  /** Returns the number of terms, without the last slot of a phrase, which may be a prefix. */
  default int countTerms() {
    return switch (this) {
      case Word word -> word.terms().size();
      case Prefix _ -> 1;
      case PhrasePrefix prefix -> prefix.text().countTerms();
      case Phrase phrase -> phrase.slots().size() - 1;
      case Group group -> group.parts().stream().mapToInt(AnalyzedText::countTerms).sum();
    };
  }

  /** Returns this text with its last word as a prefix, unless that has one-word synonyms. */
  default AnalyzedText endWithPrefix(boolean hasSynonymPhrases) {
    if (!(this instanceof Group(List<AnalyzedText> parts, boolean isConjunction))) {
      return this instanceof Word(List<String> terms) && terms.size() == 1
          ? new Prefix(terms.getFirst())
          : this;
    }
    AnalyzedText last = parts.getLast();
    if (!(last instanceof Group synonyms)) {
      last = last.endWithPrefix(hasSynonymPhrases);
    } else if (hasSynonymPhrases) {
      last =
          new Group(
              synonyms.parts().stream().<AnalyzedText>map(PhrasePrefix::new).toList(),
              synonyms.isConjunction());
    }
    List<AnalyzedText> changed = new ArrayList<>(parts);
    changed.set(parts.size() - 1, last);
    return new Group(changed, isConjunction);
  }

  /** Returns the words of {@code text}, or null if it has no term. */
  static @Nullable AnalyzedText analyzeWords(
      TextAnalyzer analyzer, String text, MatchOptions options) {
    boolean isConjunction = options.operator() == Operator.AND;
    List<PhraseSlot> slots = listSlots(analyzer, text);
    if (hasAlternatives(slots, analyzer, text)) {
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
    if (hasAlternatives(slots, analyzer, text)) {
      return convert(buildWithSynonyms(analyzer, builder -> builder.createPhraseQuery("", text)));
    }
    return slots.isEmpty() ? null : fromSlots(slots);
  }

  /**
   * Returns the words of {@code text} with every term of the last as a prefix, or null if it has no
   * term.
   */
  static @Nullable AnalyzedText analyzePrefix(
      TextAnalyzer analyzer, String text, Operator operator) {
    List<PhraseSlot> slots = listSlots(analyzer, text);
    if (slots.isEmpty()) {
      return null;
    }
    List<String> lastTerms = slots.removeLast().terms();
    // As in OpenSearch, a preserved original is normalized too.
    List<AnalyzedText> prefixes =
        lastTerms.stream()
            .<AnalyzedText>map(
                term -> new Prefix(lastTerms.size() == 1 ? term : analyzer.normalizeTerm(term)))
            .toList();
    if (slots.isEmpty() && prefixes.size() == 1) {
      return prefixes.getFirst();
    }
    List<AnalyzedText> words = new ArrayList<>();
    slots.forEach(slot -> words.add(new Word(slot.terms().stream().distinct().toList())));
    words.add(group(prefixes, /* isConjunction= */ false));
    return new Group(words, operator == Operator.AND);
  }

  /** Returns one slot for each position that has a token. */
  private static List<PhraseSlot> listSlots(TextAnalyzer analyzer, String text) {
    List<PhraseSlot> slots = new ArrayList<>();
    ClauseCounter tokens = new ClauseCounter();
    analyzer.analyze(
        text,
        (utf8, offset, length, increment) -> {
          tokens.addClauses(1);
          if (slots.isEmpty() || increment > 0) {
            int position = slots.isEmpty() ? 0 : slots.getLast().position() + increment;
            slots.add(new PhraseSlot(position, new ArrayList<>(1)));
          }
          slots.getLast().terms().add(new String(utf8, offset, length, UTF_8));
        });
    return slots;
  }

  /** A filter may have removed the first token of a path, so paths need not share a position. */
  private static boolean hasAlternatives(
      List<PhraseSlot> slots, TextAnalyzer analyzer, String text) {
    for (PhraseSlot slot : slots) {
      if (slot.terms().size() > 1) {
        return true;
      }
    }
    return slots.size() > 1 && analyzer.hasSpanningToken(text);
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
      case BooleanQuery bool when bool.clauses().isEmpty() -> new Word(List.of());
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
