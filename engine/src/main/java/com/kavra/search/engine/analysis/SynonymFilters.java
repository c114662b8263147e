package com.kavra.search.engine.analysis;

import com.kavra.search.scheduler.CurrentTask;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Builds the {@code synonym} and {@code synonym_graph} filters. */
final class SynonymFilters {

  /** An {@code _analyze} request builds a filter of its own. */
  private static final long PAIR_BYTES = 8;

  private SynonymFilters() {}

  @SuppressWarnings("deprecation") // OpenSearch's [synonym] is Lucene's deprecated SynonymFilter.
  static UnaryOperator<TokenStream> createFilter(
      ComponentParameters parameters, Supplier<Analyzer> precedingChain) {
    // Every filter that is used only for searching can be updated.
    parameters.checkSupported("synonyms", "expand", "lenient", "updateable");
    SynonymMap synonyms;
    try (Analyzer ruleAnalyzer = precedingChain.get()) {
      synonyms = parseRules(parameters, ruleAnalyzer);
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

  private static SynonymMap parseRules(ComponentParameters parameters, Analyzer ruleAnalyzer)
      throws IOException {
    boolean isLenient = parameters.getBoolean("lenient", false);
    SolrSynonymParser parser =
        new SolrSynonymParser(
            /* dedup= */ true, parameters.getBoolean("expand", true), ruleAnalyzer) {

          // Leniency skips a phrase that the earlier filters reject, and keeps the rest of its
          // rule.
          @Override
          public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
            try {
              return super.analyze(text, reuse);
            } catch (IllegalArgumentException e) {
              if (!isLenient) {
                throw e;
              }
              return new CharsRef();
            }
          }

          @Override
          public void add(CharsRef input, CharsRef output, boolean includesOriginal) {

            if (input.length > 0 && output.length > 0) {
              CurrentTask.reserveMemory(PAIR_BYTES);
              super.add(input, output, includesOriginal);
            }
          }
        };
    try {
      parser.parse(new StringReader(String.join("\n", parameters.requireStrings("synonyms"))));
    } catch (ParseException e) {
      throw parameters.createError(e.getMessage() + ": " + e.getCause());
    }
    return parser.build();
  }
}
