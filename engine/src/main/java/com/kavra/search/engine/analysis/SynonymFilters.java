package com.kavra.search.engine.analysis;

import com.kavra.search.scheduler.CurrentTask;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Builds the {@code synonym} and {@code synonym_graph} filters. */
final class SynonymFilters {

  /** An {@code _analyze} request builds a filter of its own. */
  private static final long PAIR_BYTES = 8;

  private static final long BYTES_PER_ADDED_CHAR = 8;

  /** The build of the automaton holds a node for each character of its longest input. */
  private static final long BYTES_PER_LONGEST_PHRASE_CHAR = 128;

  private static final int UNCOUNTED_PHRASE_LENGTH = 1024;

  private SynonymFilters() {}

  @SuppressWarnings("deprecation") // OpenSearch's [synonym] is Lucene's deprecated SynonymFilter.
  static UnaryOperator<TokenStream> createFilter(
      ComponentParameters parameters, Supplier<Analyzer> precedingChain) {
    // Every filter that is used only for searching can be updated.
    parameters.checkSupported("synonyms", "expand", "lenient", "updateable");
    SynonymMap synonyms;
    try (Analyzer ruleAnalyzer = precedingChain.get()) {
      RuleParser parser = new RuleParser(parameters, ruleAnalyzer);
      parser.parseRules(parameters.requireStrings("synonyms"));
      synonyms = parser.build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (synonyms.fst == null) {
      return UnaryOperator.identity();
    }
    boolean isGraph = parameters.getType().equals("synonym_graph");
    return stream ->
        isGraph
            ? new SynonymGraphFilter(stream, synonyms, /* ignoreCase= */ false)
            : new org.apache.lucene.analysis.synonym.SynonymFilter(
                stream, synonyms, /* ignoreCase= */ false);
  }

  static boolean isSynonymFilter(ComponentParameters filter) {
    return filter.getType().equals("synonym") || filter.getType().equals("synonym_graph");
  }

  /** Returns what a build needs beyond the text of the rules. Stops soon after {@code maxBytes}. */
  static long measureGrowthBytes(
      ComponentParameters parameters, Supplier<Analyzer> precedingChain, long maxBytes) {
    long maxLength =
        UNCOUNTED_PHRASE_LENGTH + Math.max(0, maxBytes) / BYTES_PER_LONGEST_PHRASE_CHAR;
    try (Analyzer chain = precedingChain.get();
        Analyzer ruleAnalyzer = new LengthLimitingAnalyzer(chain, maxLength)) {
      RuleParser parser =
          new RuleParser(parameters, ruleAnalyzer) {
            @Override
            public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
              if (growthBytes <= maxBytes) {
                super.analyze(text, reuse);
              }
              return new CharsRef();
            }
          };
      parser.parseRules(parameters.getStrings("synonyms"));
      return parser.growthBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static class RuleParser extends SolrSynonymParser {
    private final ComponentParameters parameters;
    private final boolean isLenient;
    private int maxPhraseLength = UNCOUNTED_PHRASE_LENGTH;
    long growthBytes;

    RuleParser(ComponentParameters parameters, Analyzer ruleAnalyzer) {
      super(/* dedup= */ true, parameters.getBoolean("expand", true), ruleAnalyzer);
      this.parameters = parameters;
      isLenient = parameters.getBoolean("lenient", false);
    }

    void parseRules(List<String> rules) throws IOException {
      try {
        parse(new StringReader(String.join("\n", rules)));
      } catch (ParseException e) {
        throw parameters.createError(e.getMessage() + ": " + e.getCause());
      } catch (BytesRefHash.MaxBytesLengthExceededException e) {
        throw parameters.createError("a synonym is too long: " + e.getMessage());
      }
    }

    /** Leniency skips a phrase that the earlier filters reject, and keeps the rest of its rule. */
    @Override
    public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
      CharsRef phrase;
      try {
        phrase = super.analyze(text, reuse);
      } catch (IllegalArgumentException e) {
        if (!isLenient) {
          throw e;
        }
        return new CharsRef();
      }
      long addedBytes =
          BYTES_PER_ADDED_CHAR * Math.max(0, phrase.length - text.length())
              + BYTES_PER_LONGEST_PHRASE_CHAR * Math.max(0, phrase.length - maxPhraseLength);
      maxPhraseLength = Math.max(maxPhraseLength, phrase.length);
      growthBytes += addedBytes;
      CurrentTask.reserveMemory(addedBytes);
      return phrase;
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean includesOriginal) {
      if (input.length > 0 && output.length > 0) {
        CurrentTask.reserveMemory(PAIR_BYTES);
        super.add(input, output, includesOriginal);
      }
    }
  }
}
