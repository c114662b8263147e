package com.kavra.search.engine.search.highlight;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.engine.search.plan.FieldPatterns;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PhraseOccurrences;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.search.Highlight;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Highlights the fields of one request by analyzing their source text again, so the index needs no
 * offsets. Immutable and thread-safe.
 */
public final class Highlighter {
  /** Text past this many chars of a field is not highlighted, which bounds the work for a hit. */
  private static final int MAX_ANALYZED_LENGTH = 100_000;

  private static final long PARSED_BYTES_PER_SOURCE_BYTE = 3;
  private static final long TOKEN_BYTES_PER_CHAR = 40;
  private static final long TARGET_BYTES = 80;

  /** By field name. Of several patterns that match a field, the last applies. */
  private final Map<String, Target> targets = new LinkedHashMap<>();

  /** The first parts of the targets' paths in a source. */
  private final Set<String> rootNames = new HashSet<>();

  /** A field to highlight, with the terms and phrases to mark in it. */
  private record Target(
      FieldMapping field,
      Set<String> sourcePaths,
      Highlight.Field options,
      TextAnalyzer analyzer,
      List<PostingsKey> keys) {}

  /** Creates a highlighter of the documents, or of the elements of a nested {@code level}. */
  public Highlighter(Highlight highlight, IndexSchema schema, QueryPlan query, String level) {

    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(schema.analysis());
    List<PostingsKey> keys = new ArrayList<>();
    collectKeys(query, keys);
    Map<String, List<PostingsKey>> keysByField =
        keys.stream().collect(Collectors.groupingBy(PostingsKey::field));
    for (Highlight.Field options : highlight.fields()) {
      for (FieldMapping field : FieldPatterns.listFields(schema.mapping(), options.pattern())) {
        List<PostingsKey> fieldKeys =
            options.requireFieldMatch() ? keysByField.getOrDefault(field.name(), List.of()) : keys;
        if (field.type().hasTerms()
            && NestedLevels.isBelow(field.name(), level)
            && (!fieldKeys.isEmpty() || options.noMatchSize() > 0)) {
          Set<String> sourcePaths = listSourcePaths(field, schema.mapping(), level);
          sourcePaths.forEach(path -> rootNames.add(getRootName(path)));
          targets.put(
              field.name(),
              new Target(
                  field, sourcePaths, options, analyzers.getIndexAnalyzer(field), fieldKeys));
        }
      }
    }
  }

  /** As in OpenSearch, only a field with {@code store} shows the values that are copied to it. */
  private static Set<String> listSourcePaths(FieldMapping field, Mapping mapping, String level) {
    Stream<FieldMapping> origins =
        field.isStored()
            ? mapping.getVisibleFields().stream()
                .filter(origin -> origin.options().getCopyTargets().contains(field.getSourcePath()))
            : Stream.empty();
    return Stream.concat(Stream.of(field), origins)
        .map(FieldMapping::getSourcePath)
        .filter(path -> NestedLevels.isBelow(path, level))
        .map(path -> path.substring(level.isEmpty() ? 0 : level.length() + 1))
        .collect(Collectors.toUnmodifiableSet());
  }

  public long estimateMemoryBytes() {
    return TARGET_BYTES * targets.size();
  }

  /**
   * Returns the fragments of each field of {@code source} that has any. The caller reserves their
   * memory.
   */
  public Map<String, List<String>> highlight(byte[] source) {
    if (targets.isEmpty()) {
      return Map.of();
    }
    long reservedBytes =
        PARSED_BYTES_PER_SOURCE_BYTE * source.length
            + TOKEN_BYTES_PER_CHAR * Math.min(source.length, MAX_ANALYZED_LENGTH);
    CurrentTask.reserveMemory(reservedBytes);
    JsonNode document = readTargetMembers(source);
    Map<String, List<String>> fragmentsByField = new LinkedHashMap<>();
    for (Target target : targets.values()) {
      CurrentTask.pollPreemption();
      // OpenSearch reads the arrays of a source breadth first, and stored values in their order.
      ListMultimap<Integer, String> valuesByDepth =
          MultimapBuilder.treeKeys().arrayListValues().build();
      collectValues(
          document,
          "",
          0,
          target.sourcePaths(),
          (value, depth) -> valuesByDepth.put(target.field().isStored() ? 0 : depth, value));
      Fragmenter fragmenter = findFragments(target, List.copyOf(valuesByDepth.values()));
      List<String> fragments = fragmenter.selectFragments();
      reservedBytes += fragmenter.getReservedBytes();
      if (!fragments.isEmpty()) {
        fragmentsByField.put(target.field().name(), fragments);
      }
    }
    CurrentTask.releaseMemory(reservedBytes);
    return fragmentsByField;
  }

  private JsonNode readTargetMembers(byte[] source) {
    ObjectNode members = Json.MAPPER.createObjectNode();
    try (JsonParser parser = Json.MAPPER.createParser(source)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        if (rootNames.contains(getRootName(name))) {
          members.set(name, parser.readValueAsTree());
        } else {
          parser.skipChildren();
        }
      }
    }
    return members;
  }

  private static String getRootName(String path) {
    int dotIndex = path.indexOf('.');
    return dotIndex < 0 ? path : path.substring(0, dotIndex);
  }

  private static Fragmenter findFragments(Target target, List<String> values) {
    // OpenSearch has no frequencies of terms if the query has a pattern and no phrase.
    boolean prefersRareTerms =
        target.keys().stream().noneMatch(Highlighter::isPattern)
            || target.keys().stream()
                .anyMatch(
                    key ->
                        key instanceof PostingsKey.Phrase
                            || key instanceof PostingsKey.Alternatives);
    Fragmenter fragmenter =
        new Fragmenter(
            target.options(), target.field().type() == FieldType.KEYWORD, prefersRareTerms);
    int remainingLength = MAX_ANALYZED_LENGTH;
    for (String value : values) {
      CurrentTask.pollPreemption();
      if (target.field().options().isAboveIgnoreLimit(value)) {
        continue;
      }
      String analyzedPart = value.substring(0, Math.min(value.length(), remainingLength));
      remainingLength -= analyzedPart.length();
      fragmenter.addValue(
          value,
          target
              .analyzer()
              .reduceTokens(List.of(analyzedPart), tokens -> findMatches(tokens, target.keys())));
    }
    return fragmenter;
  }

  /**
   * Returns the tokens that {@code keys} match, by ascending start offset. The expansions of a
   * pattern get one term.
   */
  private static List<Token> findMatches(List<Token> tokens, List<PostingsKey> keys) {
    Map<Integer, Token> matchesByIndex = new TreeMap<>();
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      String patternTerm = isPattern(keys.get(keyIndex)) ? "*" + keyIndex : null;
      findKeyTokens(tokens, List.of(keys.get(keyIndex))).stream()
          .forEach(
              index ->
                  matchesByIndex.putIfAbsent(
                      index,
                      patternTerm == null
                          ? tokens.get(index)
                          : tokens.get(index).withTerm(patternTerm)));
    }
    return matchesByIndex.values().stream()
        .sorted(Comparator.comparingInt(Token::startOffset))
        .toList();
  }

  private static boolean isPattern(PostingsKey key) {
    return switch (key) {
      case PostingsKey.TermUnion union -> !(union.pattern() instanceof TermPattern.Listed);
      case PostingsKey.Expansions _ -> true;
      case PostingsKey.TermSum sum -> !(sum.pattern() instanceof TermPattern.Listed);
      default -> false;
    };
  }

  private static BitSet findKeyTokens(List<Token> tokens, List<PostingsKey> keys) {
    BitSet matches = new BitSet();
    for (PostingsKey key : keys) {
      matches.or(
          switch (key) {
            case PostingsKey.SingleTerm single -> findTokens(tokens, single.term()::equals);
            case PostingsKey.TermUnion union -> findTokens(tokens, union.pattern());
            case PostingsKey.Expansions expansions -> findTokens(tokens, expansions.pattern());
            case PostingsKey.TermSum sum -> findTokens(tokens, sum.pattern());
            case PostingsKey.Phrase phrase -> findPhraseTokens(tokens, phrase);
            case PostingsKey.Alternatives alternatives ->
                findKeyTokens(tokens, alternatives.keys());
          });
    }
    return matches;
  }

  private static BitSet findPhraseTokens(List<Token> tokens, PostingsKey.Phrase phrase) {
    if (phrase.isPrefix()) {
      BitSet matches = new BitSet();
      BitSet expansions = findTokens(tokens, phrase.getSlotPattern(phrase.slots().size() - 1));
      expansions.stream()
          .mapToObj(index -> tokens.get(index).term())
          .distinct()
          .forEach(term -> matches.or(findPhraseTokens(tokens, phrase.expandPrefix(term))));
      // Only the first expansion at a position is marked, so that a shingle adds no further word.
      expansions.and(matches);
      expansions.stream()
          .filter(
              index ->
                  index > 0
                      && expansions.get(index - 1)
                      && tokens.get(index - 1).position() == tokens.get(index).position())
          .forEach(matches::clear);
      return matches;
    }
    BitSet sloppyMatches = phrase.slop() > 0 ? findTokensWithinSlop(tokens, phrase) : new BitSet();
    if (!sloppyMatches.isEmpty()) {
      return sloppyMatches;
    }
    PhraseOccurrences occurrences = new PhraseOccurrences(phrase.slots(), phrase.slop());
    BitSet slotTokens = new BitSet();
    for (int slot = 0; slot < phrase.slots().size(); slot++) {
      BitSet tokenIndexes = findTokens(tokens, phrase.getSlotPattern(slot));
      IntArrayList positions = occurrences.clearPositions(slot);
      tokenIndexes.stream().forEach(index -> positions.add(tokens.get(index).position()));
      slotTokens.or(tokenIndexes);
    }
    BitSet matchedPositions = new BitSet();
    occurrences.computeFrequency(matchedPositions::set);
    BitSet matches = new BitSet();
    slotTokens.stream()
        .filter(index -> matchedPositions.get(tokens.get(index).position()))
        .forEach(matches::set);
    return matches;
  }

  /**
   * Returns the occurrences that OpenSearch marks: those met by always advancing the earliest
   * token. Returns none if a token fits two slots.
   */
  private static BitSet findTokensWithinSlop(List<Token> tokens, PostingsKey.Phrase phrase) {
    List<BitSet> indexesBySlot = new ArrayList<>();
    BitSet seenIndexes = new BitSet();
    for (int slot = 0; slot < phrase.slots().size(); slot++) {
      BitSet indexes = findTokens(tokens, phrase.getSlotPattern(slot));
      if (indexes.intersects(seenIndexes)) {
        return new BitSet();
      }
      seenIndexes.or(indexes);
      indexesBySlot.add(indexes);
    }
    List<Integer> cursors = new ArrayList<>();
    indexesBySlot.forEach(indexes -> cursors.add(indexes.nextSetBit(0)));
    BitSet matches = new BitSet();
    while (!cursors.contains(-1)) {
      CurrentTask.pollPreemption();
      IntSummaryStatistics starts =
          IntStream.range(0, cursors.size())
              .map(
                  slot ->
                      tokens.get(cursors.get(slot)).position()
                          - phrase.slots().get(slot).position())
              .summaryStatistics();
      if (starts.getMax() - starts.getMin() <= phrase.slop()) {
        cursors.forEach(matches::set);
      }
      int earliestSlot = cursors.indexOf(Collections.min(cursors));
      cursors.set(
          earliestSlot, indexesBySlot.get(earliestSlot).nextSetBit(cursors.get(earliestSlot) + 1));
    }
    return matches;
  }

  private static BitSet findTokens(List<Token> tokens, TermPattern pattern) {
    return findTokens(tokens, (Predicate<String>) pattern::matchesTerm);
  }

  private static BitSet findTokens(List<Token> tokens, Predicate<String> isMatch) {
    CurrentTask.pollPreemption();
    BitSet indexes = new BitSet();
    for (int i = 0; i < tokens.size(); i++) {
      if (isMatch.test(tokens.get(i).term())) {
        indexes.set(i);
      }
    }
    return indexes;
  }

  private static void collectKeys(QueryPlan plan, List<PostingsKey> keys) {
    switch (plan) {
      // A range without bounds tests for the presence of a field, and searches for no term.
      case QueryPlan.InPostings(PostingsKey.TermUnion(_, TermPattern.Between range))
          when range.lower() == null && range.upper() == null -> {}
      case QueryPlan.InPostings postings -> keys.add(postings.key());
      case QueryPlan.Weighted weighted -> keys.add(weighted.key());
      default -> plan.listPositiveClauses().forEach(clause -> collectKeys(clause, keys));
    }
  }

  /**
   * Adds the scalars at {@code sourcePaths}. {@code node} is at {@code path}, and its names may
   * have dots too.
   */
  private static void collectValues(
      JsonNode node,
      String path,
      int arrayDepth,
      Set<String> sourcePaths,
      ObjIntConsumer<String> collector) {
    if (node.isArray()) {
      node.forEach(element -> collectValues(element, path, arrayDepth + 1, sourcePaths, collector));
    } else if (node.isObject()) {
      node.forEachEntry(
          (name, child) -> {
            String childPath = (path.isEmpty() ? "" : path + ".") + ObjectMapping.trimName(name);
            if (sourcePaths.stream().anyMatch(sourcePath -> sourcePath.startsWith(childPath))) {
              collectValues(child, childPath, arrayDepth, sourcePaths, collector);
            }
          });
    } else if (!node.isNull() && sourcePaths.contains(path)) {
      collector.accept(node.asString(), arrayDepth);
    }
  }
}
