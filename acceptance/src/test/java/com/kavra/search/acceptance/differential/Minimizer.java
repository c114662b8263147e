package com.kavra.search.acceptance.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Removes the parts of a value that a condition does not depend on. */
final class Minimizer {
  private Minimizer() {}

  /**
   * Removes members and elements, and replaces objects by their descendants, while that is
   * possible.
   */
  static JsonNode minimizeJson(JsonNode value, Predicate<JsonNode> condition) {
    return listReductions(value)
        .filter(condition)
        .findFirst()
        .map(smaller -> minimizeJson(smaller, condition))
        .orElse(value);
  }

  /**
   * Removes runs of elements of decreasing length, and tests at most {@code maxTestCount} lists.
   */
  static <T> List<T> minimizeList(
      List<T> elements, int maxTestCount, Predicate<List<T>> condition) {
    List<T> smallest = elements;
    int testCount = 0;
    for (int length = Integer.highestOneBit(elements.size()); length > 0; length /= 2) {
      for (int start = 0; start < smallest.size() && testCount++ < maxTestCount; ) {
        List<T> candidate = new ArrayList<>(smallest);
        candidate.subList(start, Math.min(start + length, smallest.size())).clear();
        if (condition.test(candidate)) {
          smallest = candidate;
        } else {
          start += length;
        }
      }
    }
    return smallest;
  }

  private static Stream<JsonNode> listReductions(JsonNode value) {
    return switch (value) {
      case ObjectNode object ->
          Stream.concat(
              object.valueStream().flatMap(Minimizer::listObjects),
              object.propertyNames().stream()
                  .flatMap(
                      name ->
                          Stream.concat(
                              Stream.of(object.deepCopy().without(name)),
                              listReductions(object.get(name))
                                  .map(child -> object.deepCopy().set(name, child)))));
      case ArrayNode array ->
          IntStream.range(0, array.size())
              .boxed()
              .flatMap(
                  index -> {
                    ArrayNode shorter = array.deepCopy();
                    shorter.remove(index.intValue());
                    return Stream.concat(
                        Stream.of(shorter),
                        listReductions(array.get(index))
                            .map(child -> array.deepCopy().set(index, child)));
                  });
      default -> Stream.empty();
    };
  }

  private static Stream<JsonNode> listObjects(JsonNode value) {
    return Stream.concat(
        Stream.of(value).filter(JsonNode::isObject),
        value.valueStream().flatMap(Minimizer::listObjects));
  }
}
