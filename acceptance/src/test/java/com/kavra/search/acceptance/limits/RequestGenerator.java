package com.kavra.search.acceptance.limits;

import java.util.random.RandomGenerator;

/**
 * Generates requests in which every quantity is within its documented limit, and often at it, so
 * that the limits multiply. Reads use the documents that earlier writes have left in the index
 * {@code data}.
 */
abstract class RequestGenerator {
  static final int MAX_DOCUMENT_BYTES = 14_000_000;
  static final int MAX_BULK_BYTES = 20_000_000;
  static final int MAX_CLAUSE_COUNT = 1000;
  private static final int MAX_SEARCH_BODY_BYTES = 4_000_000;

  /** A POST. */
  record Request(String path, String body) {}

  final RandomGenerator random;

  RequestGenerator(RandomGenerator random) {
    this.random = random;
  }

  abstract String generateIndexDefinition();

  abstract Request generateWrite();

  abstract Request generateRead();

  /** Returns an {@code _msearch} body with copies of {@code search}, which time out sooner. */
  final String repeatSearch(String search) {
    int count = drawCount(Math.min(512, MAX_SEARCH_BODY_BYTES / search.length()));
    return ("{}\n" + search.replace("\"1s\"", "\"30ms\"") + "\n").repeat(count);
  }

  /** Returns {@code limit} a third of the time, and otherwise a log-uniform count from 1 to it. */
  final int drawCount(int limit) {
    return Math.max(1, random.nextInt(3) == 0 ? limit : (int) Math.pow(limit, random.nextDouble()));
  }

  final String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
