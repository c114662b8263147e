package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.LeafContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the terms of a phrase in resumable steps, and then delegates to its {@link
 * PhraseReader}. A term of a buffer chunk can have millions of positions to decode.
 */
final class PhraseOpener implements FrequencyReader {
  private final PostingsKey.Phrase phrase;
  private final FieldTerms terms;
  private final LeafContext context;

  /** A phrase may repeat a term, which is decoded once. */
  private final Map<String, TermPostings> postingsByTerm = new HashMap<>();

  /** For each finished slot, the postings of those of its terms that the leaf has. */
  private final List<List<TermPostings>> slots = new ArrayList<>();

  private int termIndex;
  private FieldTerms.@Nullable Decoder decoder;
  private @Nullable FrequencyReader reader;

  PhraseOpener(PostingsKey.Phrase phrase, FieldTerms terms, LeafContext context) {
    this.phrase = phrase;
    this.terms = terms;
    this.context = context;
  }

  @Override
  public boolean readSome(Consumer consumer, Scratch scratch) {
    if (reader != null) {
      return reader.readSome(consumer, scratch);
    }
    while (slots.size() < phrase.slots().size() - (phrase.isPrefix() ? 1 : 0)) {
      List<String> slotTerms = phrase.slots().get(slots.size()).terms();
      for (; termIndex < slotTerms.size(); termIndex++) {
        if (!postingsByTerm.containsKey(slotTerms.get(termIndex))) {
          decodeNextPart(slotTerms.get(termIndex));
          return true;
        }
      }
      List<TermPostings> alternatives = new ArrayList<>();
      for (String term : slotTerms) {
        TermPostings postings = requireNonNull(postingsByTerm.get(term));
        if (postings.getDocumentCount() > 0) {
          alternatives.add(postings);
        }
      }
      if (alternatives.isEmpty()) {
        return false;
      }
      slots.add(alternatives);
      termIndex = 0;
    }
    reader = PhraseReader.open(phrase, slots, terms, context);
    return true;
  }

  private void decodeNextPart(String term) {
    decoder = decoder != null ? decoder : terms.openDecoder(new BytesRef(term));
    TermPostings postings = decoder.decodeNextPart();
    if (postings != null) {
      decoder = null;
      postingsByTerm.put(
          term,
          ResidentTerm.findCopy(
              new PostingsKey.SingleTerm(phrase.field(), term), postings, context));
    }
  }
}
