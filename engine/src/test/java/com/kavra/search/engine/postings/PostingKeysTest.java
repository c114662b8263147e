package com.kavra.search.engine.postings;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.permutation.DocumentPermutation;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PostingKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 42_000_000, Integer.MAX_VALUE})
  void keyKeepsTheDocumentAndNeverRaisesTheNorm(int documentCount) {
    SplittableRandom random = new SplittableRandom(documentCount);
    int[] storedLengths = new int[1_000];
    Arrays.setAll(
        storedLengths,
        i -> i % 10 == 0 ? 1 + random.nextInt(1 << random.nextInt(16)) : random.nextInt(60, 150));
    PostingKeys postingKeys = new PostingKeys(documentCount, storedLengths);
    int[] documents = random.ints(storedLengths.length, 0, documentCount).toArray();
    int[] keys = new int[documents.length];
    Arrays.setAll(keys, i -> postingKeys.createKey(documents[i], storedLengths[i] - 1));

    int[] norms = new int[keys.length];
    postingKeys.decodeNorms(keys, keys.length, norms);
    postingKeys.decodeDocuments(keys, keys.length);

    assertThat(keys).isEqualTo(documents);
    assertThat(postingKeys.createKey(DocumentPermutation.SKIPPED, 100)).isNegative();
    for (int i = 0; i < norms.length; i++) {
      int expectedNorm = Bm25.encodeLength(storedLengths[i] - 1);
      boolean mayBeRounded = postingKeys.getCodeBits() < (i % 10 == 0 ? Byte.SIZE : 5);
      assertThat(norms[i]).isBetween(mayBeRounded ? 0 : expectedNorm, expectedNorm);
    }
  }
}
