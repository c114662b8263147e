package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.api.Test;

final class SourceDictionaryTest {
  private static final byte[] SAMPLE =
      "{\"title\":\"wireless leather headphones, größe 42, wireless charging\"}".getBytes(UTF_8);
  private static final SourceDictionary DICTIONARY =
      SourceDictionary.train(List.of(SAMPLE, SAMPLE));

  @Test
  void knownWordsShrink() throws IOException {
    byte[] compressed = compress(SAMPLE);

    assertThat(compressed.length - SourceDictionary.PADDING_BYTES).isLessThan(SAMPLE.length / 3);
    assertThat(DICTIONARY.decompress(compressed, SAMPLE.length)).isEqualTo(SAMPLE);
  }

  @Test
  void anyMixOfKnownAndUnknownBytesSurvives() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int length = 0; length < 1_200; length++) {
      byte[] original = new byte[length];
      random.nextBytes(original);
      int knownLength = Math.min(length, SAMPLE.length);
      System.arraycopy(SAMPLE, 0, original, random.nextInt(length - knownLength + 1), knownLength);

      assertThat(DICTIONARY.decompress(compress(original), length)).isEqualTo(original);
    }
  }

  @Test
  void storedDictionaryIsTheSameInstance() throws IOException {
    ByteBuffersDataOutput output = new ByteBuffersDataOutput();
    DICTIONARY.writeTo(output);

    assertThat(SourceDictionary.readFrom(output.toDataInput())).isSameAs(DICTIONARY);
  }

  private static byte[] compress(byte[] original) throws IOException {
    ByteBuffersDataOutput output = new ByteBuffersDataOutput();
    DICTIONARY.createCompressor().compress(original, output);
    output.writeBytes(SAMPLE, SourceDictionary.PADDING_BYTES);
    return output.toArrayCopy();
  }
}
