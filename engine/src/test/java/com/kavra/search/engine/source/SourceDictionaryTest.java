package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceDictionaryTest {
  private static final byte[] SAMPLE =
      "{\"title\":\"wireless leather headphones, größe 42, wireless charging\"}".getBytes(UTF_8);
  private static final SourceDictionary DICTIONARY =
      SourceDictionary.train(List.of(SAMPLE, SAMPLE));

  @Test
  void knownWordsShrink() {
    byte[] compressed = compress(SAMPLE);

    assertThat(compressed.length).isLessThan(SAMPLE.length / 3);
    assertThat(decompress(compressed, SAMPLE.length)).isEqualTo(SAMPLE);
  }

  @Test
  void anyMixOfKnownAndUnknownBytesSurvives() {
    SplittableRandom random = new SplittableRandom(1);
    for (int length = 0; length < 1_200; length++) {
      byte[] original = new byte[length];
      random.nextBytes(original);
      int knownLength = Math.min(length, SAMPLE.length);
      System.arraycopy(SAMPLE, 0, original, random.nextInt(length - knownLength + 1), knownLength);

      assertThat(decompress(compress(original), length)).isEqualTo(original);
    }
  }

  @Test
  void unknownWordsOfEveryLengthArePacked() {
    SplittableRandom random = new SplittableRandom(2);
    StringBuilder text = new StringBuilder();
    for (int word = 0; word < 2_000; word++) {
      text.append(' ').append((char) random.nextInt('A', 'z' + 1));
      random
          .ints(word % 18, 0, 27)
          .forEach(
              letter ->
                  text.append(letter == 26 && random.nextBoolean() ? 'Q' : (char) ('a' + letter)));
    }
    byte[] original = text.toString().getBytes(UTF_8);

    byte[] compressed = compress(original);

    assertThat(compressed.length).isLessThan(original.length);
    assertThat(decompress(compressed, original.length)).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(ints = {32_767, 32_768, 32_769, 1_000_000})
  void recordsAroundTheSizeOfTheSharedBuffersSurvive(int length) {
    byte[] compressible = new byte[length];
    for (int i = 0; i < length; i++) {
      compressible[i] = SAMPLE[i % SAMPLE.length];
    }
    byte[] incompressible = new byte[length];
    new SplittableRandom(length).nextBytes(incompressible);

    assertThat(decompress(compress(compressible), length)).isEqualTo(compressible);
    assertThat(decompress(compress(incompressible), length)).isEqualTo(incompressible);
  }

  @Test
  void storedDictionaryIsTheSameInstance() throws IOException {
    ByteBuffersDataOutput output = new ByteBuffersDataOutput();
    DICTIONARY.writeTo(output);

    assertThat(SourceDictionary.readFrom(output.toDataInput())).isSameAs(DICTIONARY);
  }

  private static byte[] compress(byte[] original) {
    BytesRefBuilder output = new BytesRefBuilder();
    DICTIONARY.createCompressor().compress(new BytesRef(original), output);
    return output.toBytesRef().bytes;
  }

  private static byte[] decompress(byte[] compressed, int recordLength) {
    SourceDecompressor decompressor =
        SourceDecompressor.acquire(Math.max(compressed.length, recordLength));
    System.arraycopy(compressed, 0, decompressor.getInput(), 0, compressed.length);
    return BytesRef.deepCopyOf(decompressor.decompress(DICTIONARY, 0, recordLength)).bytes;
  }
}
