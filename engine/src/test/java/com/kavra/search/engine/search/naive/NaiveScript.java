package com.kavra.search.engine.search.naive;

import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptRequest;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Search scripts, each with the same computation in Java. {@code params.factor} is an int. */
public enum NaiveScript {
  SCORE_AND_PRICE("_score * Math.log(3 + doc['price'].value) + params.factor"),
  MIXED_TYPES("(doc['rating'].size() == 0 ? 7 : doc['rating'].value) / params.factor"),
  STATEMENTS(
      "long total = 9; if (doc.sizes.empty) { return 0.5f } if (doc.sizes.length > 1) { total += doc.sizes[1] } else { total *= 2 } return total % params.factor + Math.abs(doc.sizes.value)"),
  KEYWORDS(
      "doc['tags'].size() + (doc['brand'].size() > 0 && doc['brand'].value.startsWith('bb') ? params.factor : 0)"),
  DATE_AND_BOOLEAN(
      "doc['created'].empty || doc['active'].empty || !doc['active'].value ? 1 : doc['created'].value.toInstant().toEpochMilli() / 86400000 - 19000"),
  INTERPRETED("def list = []; list.addAll(doc['cost']); list.add(params.factor); return list[0]");

  private final String source;

  NaiveScript(String source) {
    this.source = source;
  }

  /** Returns the {@code script} object of a request. */
  public Map<String, Object> createRequest(int factor) {
    return Map.of("source", source, "params", Map.of("factor", factor));
  }

  static NaiveScript fromRequest(ScriptRequest request) {
    return Stream.of(values())
        .filter(script -> script.source.equals(request.source()))
        .findFirst()
        .orElseThrow();
  }

  static double evaluateScript(
      ScriptRequest request, Mapping mapping, NaiveDocument document, float score) {
    int factor =
        IntStream.range(0, 10)
            .filter(
                candidate ->
                    request.equals(
                        ScriptRequest.create(request.source(), Map.of("factor", candidate))))
            .findFirst()
            .orElseThrow();
    Function<String, double[]> numbers = name -> document.listNumbers(mapping.findField(name));
    return switch (fromRequest(request)) {
      case SCORE_AND_PRICE -> score * StrictMath.log(3 + numbers.apply("price")[0]) + factor;
      case MIXED_TYPES ->
          Arrays.stream(numbers.apply("rating"))
              .map(rating -> rating / factor)
              .findFirst()
              .orElse(Math.floorDiv(7, factor));
      case STATEMENTS -> {
        double[] sizes = numbers.apply("sizes");
        yield sizes.length == 0
            ? 0.5
            : (sizes.length > 1 ? 9 + sizes[1] : 18) % factor + Math.abs(sizes[0]);
      }
      case KEYWORDS ->
          Set.copyOf(document.listTerms(mapping.findField("tags"))).size()
              + (document.listTerms(mapping.findField("brand")).stream()
                      .anyMatch(brand -> brand.startsWith("bb"))
                  ? factor
                  : 0);
      case DATE_AND_BOOLEAN ->
          Arrays.stream(numbers.apply("created"))
              .filter(_ -> Arrays.equals(numbers.apply("active"), new double[] {1}))
              .map(millis -> Math.floor(millis / 86_400_000) - 19_000)
              .findFirst()
              .orElse(1);
      case INTERPRETED -> Arrays.stream(numbers.apply("cost")).findFirst().orElse(factor);
    };
  }
}
