package com.kavra.search.cluster.write;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Generates ids of 20 URL-safe characters: 72 random bits for this process, then a counter.
 * Thread-safe.
 */
final class DocumentIdGenerator {
  private static final int ID_BYTES = 15;
  private static final int PREFIX_BYTES = 9;

  private final byte[] prefix = new byte[PREFIX_BYTES];
  private final AtomicLong counter = new AtomicLong();

  DocumentIdGenerator(RandomGenerator random) {
    random.nextBytes(prefix);
  }

  String generateId() {
    // The prefix overwrites the two high bytes of the counter.
    ByteBuffer bytes =
        ByteBuffer.allocate(ID_BYTES)
            .putLong(ID_BYTES - Long.BYTES, counter.incrementAndGet())
            .put(prefix);
    return Base64.getUrlEncoder().encodeToString(bytes.array());
  }
}
