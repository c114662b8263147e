package com.kavra.search.engine.analysis;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.util.CharTokenizer;

/** Builds tokenizers from their OpenSearch definitions. */
final class Tokenizers {
  /** The largest length that a parameter may give. Components allocate buffers of that size. */
  static final int MAX_TOKEN_LENGTH = 32_766;

  private Tokenizers() {}

  /** Returns a factory of the tokenizer, or throws a 400. */
  static Supplier<Tokenizer> createTokenizer(ComponentParameters parameters) {
    FactoryArguments arguments = new FactoryArguments(parameters);
    String type = parameters.getType();
    return switch (type) {
      case "standard", "classic", "uax_url_email" ->
          arguments
              .passInt("max_token_length", "maxTokenLength", 255, MAX_TOKEN_LENGTH)
              .createTokenizer(type.equals("uax_url_email") ? "uax29UrlEmail" : type);
      case "whitespace" ->
          arguments
              .passInt("max_token_length", "maxTokenLen", 255, MAX_TOKEN_LENGTH)
              .createTokenizer(type);
      case "keyword" -> arguments.acceptNames("buffer_size").createTokenizer(type);
      case "letter", "thai" -> arguments.createTokenizer(type);
      case "path_hierarchy" ->
          arguments
              .passStrings("delimiter", "skip")
              .passBooleans("reverse")
              .acceptNames("replacement", "buffer_size")
              .setArgument(
                  "replace",
                  parameters.getString("replacement", parameters.getString("delimiter", "/")))
              .createTokenizer("pathHierarchy");
      case "pattern" -> {
        parameters.checkSupported("pattern", "flags", "group");
        yield PatternComponents.createTokenizer(parameters);
      }
      case "char_group" -> {
        parameters.checkSupported("tokenize_on_chars");
        IntPredicate isSeparator = parseCharacterClasses(parameters, "tokenize_on_chars");
        yield () -> CharTokenizer.fromSeparatorCharPredicate(isSeparator);
      }
      case "icu_tokenizer" -> IcuComponents.createTokenizer(parameters);
      case "kuromoji_tokenizer" -> KuromojiComponents.createTokenizer(parameters);
      case "ngram", "edge_ngram" -> createGramTokenizer(parameters);
      default -> throw parameters.createError("unsupported type [" + type + "]");
    };
  }

  /** Lucene's factories lack {@code token_chars}. */
  private static Supplier<Tokenizer> createGramTokenizer(ComponentParameters parameters) {
    parameters.checkSupported("min_gram", "max_gram", "token_chars", "custom_token_chars");
    int minLength = parameters.getInt("min_gram", 1, 1, MAX_TOKEN_LENGTH);
    int maxLength = parameters.getInt("max_gram", 2, minLength, MAX_TOKEN_LENGTH);
    IntPredicate isInToken =
        parameters.getStrings("token_chars").isEmpty()
            ? _ -> true
            : parseCharacterClasses(parameters, "token_chars");
    if (parameters.getType().equals("ngram")) {
      return () ->
          new NGramTokenizer(minLength, maxLength) {
            @Override
            protected boolean isTokenChar(int codePoint) {
              return isInToken.test(codePoint);
            }
          };
    }
    return () ->
        new EdgeNGramTokenizer(minLength, maxLength) {
          @Override
          protected boolean isTokenChar(int codePoint) {
            return isInToken.test(codePoint);
          }
        };
  }

  private static IntPredicate parseCharacterClasses(ComponentParameters parameters, String name) {
    IntOpenHashSet codePoints = new IntOpenHashSet();
    IntPredicate union = codePoints::contains;
    for (String element : Set.copyOf(parameters.requireStrings(name))) {
      switch (element) {
        case "letter" -> union = union.or(Character::isLetter);
        case "digit" -> union = union.or(Character::isDigit);
        case "whitespace" -> union = union.or(Character::isWhitespace);
        case "punctuation" -> union = union.or(matchCategory("P"));
        case "symbol" -> union = union.or(matchCategory("S"));
        case "custom" ->
            String.join("", parameters.requireStrings("custom_token_chars"))
                .codePoints()
                .forEach(codePoints::add);
        default -> {
          String character =
              element.matches("\\\\[ntrf\\\\]") ? element.translateEscapes() : element;
          if (character.codePointCount(0, character.length()) != 1) {
            throw parameters.createError(
                "[%s] has the unknown character class [%s]".formatted(name, element));
          }
          codePoints.add(character.codePointAt(0));
        }
      }
    }
    return union;
  }

  private static IntPredicate matchCategory(String category) {
    Predicate<String> isMember = Pattern.compile("\\p{" + category + "}").asMatchPredicate();
    return codePoint ->
        !Character.isLetterOrDigit(codePoint) && isMember.test(Character.toString(codePoint));
  }
}
