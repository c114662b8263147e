package com.kavra.search.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.CharFilterFactory;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.TokenizerFactory;
import org.apache.lucene.util.ResourceLoader;
import org.apache.lucene.util.ResourceLoaderAware;

/**
 * Translates a component's OpenSearch parameters to the arguments of a Lucene factory. Only the
 * parameters that the caller names get through, and lists are served from memory, so a definition
 * cannot make a factory read a file or load a class.
 */
final class FactoryArguments implements ResourceLoader {
  private final ComponentParameters parameters;
  private final List<String> supportedNames = new ArrayList<>();
  private final Map<String, String> arguments = new HashMap<>();
  private final Map<String, String> resources = new HashMap<>();

  FactoryArguments(ComponentParameters parameters) {
    this.parameters = parameters;
  }

  /** Accepts parameters that the caller handles, or that cannot change a token. */
  @CanIgnoreReturnValue
  FactoryArguments acceptNames(String... names) {
    supportedNames.addAll(List.of(names));
    return this;
  }

  @CanIgnoreReturnValue
  FactoryArguments setArgument(String luceneName, Object value) {
    arguments.put(luceneName, value.toString());
    return this;
  }

  /** Passes each of {@code names} that is set under its name in camel case. */
  FactoryArguments passStrings(String... names) {
    Stream.of(names)
        .filter(parameters::hasParameter)
        .forEach(name -> setArgument(toCamelCase(name), parameters.getString(name, "")));
    return acceptNames(names);
  }

  /** Like {@link #passStrings}, and refuses values other than true and false. */
  FactoryArguments passBooleans(String... names) {
    Stream.of(names).forEach(name -> parameters.getBoolean(name, false));
    return passStrings(names);
  }

  /** Like {@link #passBooleans}, for a factory that expects 0 or 1. */
  FactoryArguments passFlags(String... names) {
    Stream.of(names)
        .filter(parameters::hasParameter)
        .forEach(
            name -> setArgument(toCamelCase(name), parameters.getBoolean(name, false) ? 1 : 0));
    return acceptNames(names);
  }

  FactoryArguments passBoolean(String name, String luceneName) {
    return acceptNames(name).setArgument(luceneName, parameters.getBoolean(name, false));
  }

  FactoryArguments passInt(String name, String luceneName, int defaultValue, int max) {
    return acceptNames(name).setArgument(luceneName, parameters.getInt(name, defaultValue, 0, max));
  }

  /** Passes a list, if it is set, as a file with one element on each line. */
  FactoryArguments passList(String name, String luceneName) {
    return passList(name, luceneName, UnaryOperator.identity());
  }

  /**
   * Passes a required list of rules like {@code a => b}, each with its two sides in {@code format}.
   */
  FactoryArguments passRules(String name, String luceneName, String format) {
    parameters.requireStrings(name);
    return passList(
        name,
        luceneName,
        rule -> {
          int arrowIndex = rule.lastIndexOf("=>");
          if (arrowIndex < 0 || rule.substring(0, arrowIndex).isBlank()) {
            throw parameters.createError("a rule must be like [a => b], got [" + rule + "]");
          }
          return format.formatted(
              rule.substring(0, arrowIndex).trim(), rule.substring(arrowIndex + 2).trim());
        });
  }

  /** Like {@link #passList(String, String)}, for a file in which leading spaces count. */
  FactoryArguments passLines(String name, String luceneName) {
    if (!parameters.getStrings(name).isEmpty()) {
      resources.put(name, String.join("\n", parameters.getStrings(name)));
      setArgument(luceneName, name);
    }
    return acceptNames(name);
  }

  private FactoryArguments passList(
      String name, String luceneName, UnaryOperator<String> lineFormat) {
    if (parameters.hasParameter(name)) {
      // The leading space, which Lucene trims, keeps an element with # from being a comment.
      resources.put(
          name,
          parameters.getStrings(name).stream()
              .map(element -> " " + lineFormat.apply(element))
              .collect(Collectors.joining("\n")));
      setArgument(luceneName, name);
    }
    return acceptNames(name);
  }

  UnaryOperator<TokenStream> createFilter(String factoryName) {
    return StemmerInputLimit.limitInput(
        factoryName, createFactory(TokenFilterFactory::forName, factoryName)::create);
  }

  Supplier<Tokenizer> createTokenizer(String factoryName) {
    return createFactory(TokenizerFactory::forName, factoryName)::create;
  }

  UnaryOperator<Reader> createCharFilter(String factoryName) {
    return createFactory(CharFilterFactory::forName, factoryName)::create;
  }

  private <T> T createFactory(BiFunction<String, Map<String, String>, T> lookup, String name) {
    parameters.checkSupported(supportedNames.toArray(String[]::new));
    try {
      T factory = lookup.apply(name, arguments);
      if (factory instanceof ResourceLoaderAware resourceUser) {
        resourceUser.inform(this);
      }
      return factory;
    } catch (IOException | RuntimeException e) {
      throw parameters.createError(String.valueOf(Throwables.getRootCause(e).getMessage()));
    }
  }

  @Override
  public InputStream openResource(String name) {
    return new ByteArrayInputStream(requireNonNull(resources.get(name)).getBytes(UTF_8));
  }

  @Override
  public <T> Class<? extends T> findClass(String name, Class<T> expectedType) {
    throw new UnsupportedOperationException("a factory may not load class " + name);
  }

  private static String toCamelCase(String name) {
    return CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, name);
  }
}
