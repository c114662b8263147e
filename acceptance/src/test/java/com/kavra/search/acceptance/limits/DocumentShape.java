package com.kavra.search.acceptance.limits;

import java.util.Base64;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The kinds of document that fill different parts of a node's heap. */
enum DocumentShape {
  LISTING,
  SPARSE_NUMBERS,
  SPARSE_KEYWORDS,
  NUMBER_ARRAY,
  NESTED_NUMBERS,
  DISTINCT_WORDS,
  MANY_VALUES,
  LONG_TOKEN,
  ATTACHMENT;

  private static final int SPARSE_FIELD_COUNT = 400;
  private static final int ANALYZER_COUNT = 20;

  /** The limit of a term in bytes. {@link #LONG_TOKEN} has one byte for each character. */
  private static final int MAX_TOKEN_LENGTH = 32_766;

  /** Returns the definition of an index that takes every shape. */
  static String createIndexDefinition(int shardCount, int replicaCount) {
    return
"""
{"settings":{"number_of_shards":%d,"number_of_replicas":%d,"analysis":{
  "filter":{"longest_term":{"type":"truncate","length":%d}},"analyzer":{%s}}},
 "mappings":{"dynamic":false,"properties":{%s,%s,%s,
  "revision":{"type":"long"},"label":{"type":"keyword"},
  "title":{"type":"text"},"description":{"type":"text"},"embedding":{"type":"float"},
  "variants":{"type":"nested","properties":{"price":{"type":"double"}}},
  "tags":{"type":"keyword","fields":{"a":{"type":"keyword"},"b":{"type":"keyword"}}}}}}
"""
        .formatted(
            shardCount,
            replicaCount,
            MAX_TOKEN_LENGTH,
            joinItems(
                ANALYZER_COUNT,
                "\"whole%d\":{\"tokenizer\":\"keyword\",\"filter\":[\"longest_term\"]}"::formatted),
            joinItems(
                ANALYZER_COUNT,
                "\"token%1$d\":{\"type\":\"text\",\"analyzer\":\"whole%1$d\"}"::formatted),
            joinItems(SPARSE_FIELD_COUNT, "\"number%d\":{\"type\":\"double\"}"::formatted),
            joinItems(SPARSE_FIELD_COUNT, "\"keyword%d\":{\"type\":\"keyword\"}"::formatted));
  }

  /** Returns a mapping change, most of which concern stored documents. */
  static String generateMappingChange(Random random) {
    return switch (random.nextInt(3)) {
      case 0 -> "{\"properties\":{\"late%d\":{\"type\":\"long\"}}}".formatted(random.nextInt(10));
      case 1 ->
          "{\"properties\":{\"description\":{\"type\":\"text\",\"fields\":{\"copy%d\":{\"type\":\"text\"}}}}}"
              .formatted(random.nextInt(4));
      default ->
          "{\"properties\":{%s}}"
              .formatted(
                  joinItems(random.nextInt(1, 100), "\"unused%d\":{\"type\":\"text\"}"::formatted));
    };
  }

  /** Returns the members of a document, without braces. */
  String generateMembers(Random random) {
    return switch (this) {
      case LISTING ->
          "\"title\":\"%s\",\"description\":\"%s\",\"late%d\":1"
              .formatted(
                  generateWords(random, 8, 50_000),
                  generateWords(random, drawSize(random, 300), 50_000),
                  random.nextInt(10));
      case SPARSE_NUMBERS -> generateSparseMembers(random, "\"number%d\":1.1");
      case SPARSE_KEYWORDS -> generateSparseMembers(random, "\"keyword%d\":\"a\"");
      case NUMBER_ARRAY -> "\"embedding\":[%s1]".formatted("1,".repeat(drawSize(random, 20_000)));
      case NESTED_NUMBERS ->
          "\"variants\":[%s]"
              .formatted(joinItems(drawSize(random, 5_000), "{\"price\":%d.1}"::formatted));
      case DISTINCT_WORDS ->
          "\"description\":\"%s\""
              .formatted(generateWords(random, drawSize(random, 500_000), Integer.MAX_VALUE));
      case MANY_VALUES -> "\"tags\":[%s1]".formatted("1,".repeat(drawSize(random, 290_000)));
      case LONG_TOKEN ->
          "\"token%d\":\"%s\""
              .formatted(random.nextInt(ANALYZER_COUNT), "x".repeat(drawSize(random, 5 << 20)));
      case ATTACHMENT -> {
        byte[] content =
            new byte[random.nextBoolean() ? drawSize(random, 10 << 20) : random.nextInt(10 << 20)];
        random.nextBytes(content);
        yield "\"attachment\":\"%s\"".formatted(Base64.getEncoder().encodeToString(content));
      }
    };
  }

  /** Returns a log-uniform number from 1 to {@code maximum}. */
  static int drawSize(Random random, int maximum) {
    return (int) Math.pow(maximum + 1, random.nextDouble());
  }

  private static String generateSparseMembers(Random random, String memberFormat) {
    int firstField = random.nextInt(SPARSE_FIELD_COUNT);
    return joinItems(
        drawSize(random, 40),
        number -> memberFormat.formatted((firstField + number) % SPARSE_FIELD_COUNT));
  }

  private static String generateWords(Random random, int wordCount, int vocabularySize) {
    return random
        .ints(wordCount, 0, vocabularySize)
        .mapToObj(word -> Integer.toString(word, Character.MAX_RADIX))
        .collect(Collectors.joining(" "));
  }

  private static String joinItems(int itemCount, IntFunction<String> itemFactory) {
    return IntStream.range(0, itemCount).mapToObj(itemFactory).collect(Collectors.joining(","));
  }
}
