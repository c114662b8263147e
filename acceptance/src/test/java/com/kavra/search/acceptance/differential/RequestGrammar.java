package com.kavra.search.acceptance.differential;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Generates random JSON from the rules of {@code requests.grammar}, which explains the notation.
 */
final class RequestGrammar {
  private static final Pattern REFERENCE = Pattern.compile("@([a-z_]+)([?*+]?)");
  private static final Pattern SURPLUS_COMMAS =
      Pattern.compile("(?<=[\\[{,])[\\s,]*,|,[\\s,]*(?=[]}])");
  private static final int MAX_RECURSION_DEPTH = 2;
  private static final JsonMapper RELAXED_JSON =
      JsonMapper.builder()
          .enable(
              JsonReadFeature.ALLOW_UNQUOTED_PROPERTY_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .build();

  private final ListMultimap<String, String> alternativesByRule = ArrayListMultimap.create();
  private final Multiset<String> activeRules = HashMultiset.create();
  private final SplittableRandom random;

  RequestGrammar(long seed) throws IOException {
    random = new SplittableRandom(seed);
    String rule = "";
    for (String line :
        Resources.readLines(Resources.getResource("differential/requests.grammar"), UTF_8)) {
      if (line.isBlank() || line.strip().startsWith("#")) {
        continue;
      }
      int nameLength = line.startsWith(" ") ? 0 : line.indexOf(':');
      rule = nameLength == 0 ? rule : line.substring(0, nameLength);
      alternativesByRule.putAll(
          rule,
          Splitter.on(" | ")
              .trimResults()
              .omitEmptyStrings()
              .split(line.substring(nameLength + 1)));
    }
  }

  JsonNode generateJson(String rule) {
    return RELAXED_JSON.readTree(SURPLUS_COMMAS.matcher(expandRule(rule)).replaceAll(""));
  }

  private String expandRule(String rule) {
    List<String> alternatives = alternativesByRule.get(rule);
    checkArgument(!alternatives.isEmpty(), "the grammar has no rule [%s]", rule);
    boolean isTooDeep = activeRules.count(rule) >= MAX_RECURSION_DEPTH;
    activeRules.add(rule);
    String text =
        REFERENCE
            .matcher(alternatives.get(isTooDeep ? 0 : random.nextInt(alternatives.size())))
            .replaceAll(
                reference ->
                    Matcher.quoteReplacement(
                        expandReference(reference.group(1), reference.group(2))));
    activeRules.remove(rule);
    return text;
  }

  private String expandReference(String rule, String quantifier) {
    int count =
        switch (quantifier) {
          case "?" -> random.nextInt(4) == 0 ? 1 : 0;
          case "*" -> random.nextInt(3);
          case "+" -> random.nextInt(1, 4);
          default -> 1;
        };
    return Stream.generate(() -> expandRule(rule)).limit(count).collect(Collectors.joining(", "));
  }
}
