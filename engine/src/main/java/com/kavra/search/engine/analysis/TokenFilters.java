package com.kavra.search.engine.analysis;

import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.de.GermanLightStemFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.es.SpanishLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.fr.FrenchLightStemFilter;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.it.ItalianLightStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseLightStemFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;

/** Builds token filters from their OpenSearch definitions. */
final class TokenFilters {
  private static final Set<String> SNOWBALL_LANGUAGES =
      Set.of(
          "danish",
          "dutch",
          "finnish",
          "french",
          "german",
          "hungarian",
          "italian",
          "norwegian",
          "portuguese",
          "romanian",
          "russian",
          "spanish",
          "swedish",
          "turkish");

  private TokenFilters() {}

  /**
   * Returns a factory of the filter, or throws a 400.
   *
   * @param precedingChain supplies the analyzer up to this filter, which synonym rules go through
   */
  static UnaryOperator<TokenStream> createFilter(
      ComponentParameters parameters, Supplier<Analyzer> precedingChain) {
    String type = parameters.getString("type", "");
    return switch (type) {
      case "lowercase" -> {
        parameters.checkSupported();
        yield LowerCaseFilter::new;
      }
      case "asciifolding" -> {
        parameters.checkSupported("preserve_original");
        boolean preserveOriginal = parameters.getBoolean("preserve_original", false);
        yield stream -> new ASCIIFoldingFilter(stream, preserveOriginal);
      }
      case "stop" -> {
        parameters.checkSupported("stopwords", "ignore_case");
        yield createStopFilter(parameters);
      }
      case "stemmer" -> {
        parameters.checkSupported("language", "name");
        yield createStemmer(parameters);
      }
      case "porter_stem" -> {
        parameters.checkSupported();
        yield PorterStemFilter::new;
      }
      case "synonym", "synonym_graph" -> {
        parameters.checkSupported("synonyms", "expand");
        yield createSynonymFilter(parameters, precedingChain, type.equals("synonym_graph"));
      }
      default ->
          throw parameters.createError(
              "unsupported type ["
                  + type
                  + "]; expected lowercase, asciifolding, stop, stemmer, porter_stem, synonym or"
                  + " synonym_graph");
    };
  }

  /** Returns a filter that removes the words of parameter {@code stopwords}, by default English. */
  static UnaryOperator<TokenStream> createStopFilter(ComponentParameters parameters) {
    CharArraySet words = new CharArraySet(16, parameters.getBoolean("ignore_case", false));
    for (String word :
        parameters.hasParameter("stopwords")
            ? parameters.getStrings("stopwords")
            : List.of("_english_")) {
      switch (word) {
        case "_none_" -> {}
        case "_english_" -> words.addAll(EnglishAnalyzer.getDefaultStopSet());
        case "_dutch_" -> words.addAll(DutchAnalyzer.getDefaultStopSet());
        case "_french_" -> words.addAll(FrenchAnalyzer.getDefaultStopSet());
        case "_german_" -> words.addAll(GermanAnalyzer.getDefaultStopSet());
        case "_italian_" -> words.addAll(ItalianAnalyzer.getDefaultStopSet());
        case "_portuguese_" -> words.addAll(PortugueseAnalyzer.getDefaultStopSet());
        case "_spanish_" -> words.addAll(SpanishAnalyzer.getDefaultStopSet());
        default -> {
          if (word.length() > 2 && word.startsWith("_") && word.endsWith("_")) {
            throw parameters.createError("unsupported stop word list [" + word + "]");
          }
          words.add(word);
        }
      }
    }
    return stream -> new StopFilter(stream, words);
  }

  private static UnaryOperator<TokenStream> createStemmer(ComponentParameters parameters) {
    String language =
        parameters
            .getString("language", parameters.getString("name", "english"))
            .toLowerCase(Locale.ROOT);
    return switch (language) {
      case "english", "porter" -> PorterStemFilter::new;
      case "light_english", "kstem" -> KStemFilter::new;
      case "minimal_english" -> EnglishMinimalStemFilter::new;
      case "possessive_english" -> EnglishPossessiveFilter::new;
      case "porter2" -> stream -> new SnowballFilter(stream, "English");
      case "light_french" -> FrenchLightStemFilter::new;
      case "light_german" -> GermanLightStemFilter::new;
      case "light_italian" -> ItalianLightStemFilter::new;
      case "light_portuguese" -> PortugueseLightStemFilter::new;
      case "light_spanish" -> SpanishLightStemFilter::new;
      default -> {
        if (!SNOWBALL_LANGUAGES.contains(language)) {
          throw parameters.createError("unsupported stemmer language [" + language + "]");
        }
        String stemmerName = Character.toUpperCase(language.charAt(0)) + language.substring(1);
        yield stream -> new SnowballFilter(stream, stemmerName);
      }
    };
  }

  @SuppressWarnings("deprecation") // OpenSearch's [synonym] is Lucene's deprecated SynonymFilter.
  private static UnaryOperator<TokenStream> createSynonymFilter(
      ComponentParameters parameters, Supplier<Analyzer> precedingChain, boolean isGraph) {
    if (!parameters.hasParameter("synonyms")) {
      throw parameters.createError("[synonyms] is required");
    }
    SynonymMap synonyms;
    try (Analyzer ruleAnalyzer = precedingChain.get()) {
      SolrSynonymParser parser =
          new SolrSynonymParser(
              /* dedup= */ true, parameters.getBoolean("expand", true), ruleAnalyzer);
      parser.parse(new StringReader(String.join("\n", parameters.getStrings("synonyms"))));
      synonyms = parser.build();
    } catch (IOException | ParseException e) {
      throw parameters.createError(e.getMessage() + ": " + e.getCause());
    }
    if (synonyms.fst == null) {
      return UnaryOperator.identity();
    }
    return stream ->
        isGraph
            ? new SynonymGraphFilter(stream, synonyms, /* ignoreCase= */ false)
            : new org.apache.lucene.analysis.synonym.SynonymFilter(
                stream, synonyms, /* ignoreCase= */ false);
  }
}
