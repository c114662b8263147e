package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.reflect.TypeToken;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFormat;
import com.kavra.search.model.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails if a format differs from what its release produced, or has no golden. The goldens of
 * version 3 were recorded on the libraries of release 0.3.0. See
 * docs/internals/feature-versions.md.
 */
final class GoldenFormatTest {
  private static final int CANDIDATE_COUNT = 500;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Sample(byte[] bytes, Map<String, String> scalarsByPath) {}

  record Output(String input, String output) {}

  static List<BinaryFormat> listFormats() {
    return BinaryFormat.listFormats();
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  void everyVariantKeepsItsBytesAndMeaning(BinaryFormat format) throws IOException {
    Set<String> listedVariants = new HashSet<>();
    for (Sample golden : GoldenFiles.readGoldens(format.name(), Sample.class)) {
      Object value = format.codec().decode(golden.bytes());
      assertThat(new String(format.codec().encode(value), ISO_8859_1))
          .as("encoding of %s", format)
          .isEqualTo(new String(golden.bytes(), ISO_8859_1));
      ValueDescription description = ValueDescription.describeValue(value);
      assertThat(
              Maps.difference(golden.scalarsByPath(), description.scalarsByPath())
                  .entriesDiffering())
          .as("decoded values of %s", format)
          .isEmpty();
      listedVariants.addAll(description.variants());
    }

    for (byte[] bytes : generateEncodings(format)) {
      ValueDescription description = ValueDescription.describeValue(format.codec().decode(bytes));
      Set<String> unlistedVariants =
          Sets.difference(description.variants(), listedVariants).immutableCopy();
      if (listedVariants.addAll(unlistedVariants)) {
        GoldenFiles.addGolden(
            format.name(), new Sample(bytes, description.scalarsByPath()), unlistedVariants);
      }
    }
  }

  @Test
  void analyzersKeepTheirTokens() throws IOException {
    assertOutputs("analysis.tokens", GoldenOutputs.computeTokenHashes());
  }

  @Test
  void searchesKeepTheirStatisticsKeysAndCompactForm() throws IOException {
    assertOutputs("search.compilation", GoldenOutputs.compileSearches());
  }

  @Test
  void engineFilesKeepTheirFormatVersions(@TempDir Path directory) throws IOException {
    assertOutputs("file.engine", GoldenEngineFiles.listFormatVersions(directory));
  }

  @Test
  void engineFilesKeepTheirContent(@TempDir Path directory) throws IOException {
    assertOutputs("file.engine_content", GoldenEngineFiles.describeFiles(directory));
  }

  @Test
  void columnDeltasKeepTheirBytes(@TempDir Path directory) throws IOException {
    assertOutputs("file.column_delta", GoldenEngineFiles.encodeColumnDelta(directory));
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE_FILE, file.cooccurrences, file.cooccurrence_content",
    "PARTS, file.cooccurrence_part, file.cooccurrence_part_content"
  })
  void cooccurrenceFileKeepsItsContent(
      CooccurrenceFormat format, String fileName, String contentName, @TempDir Path directory)
      throws IOException {
    assertFileContent(
        fileName,
        contentName,
        GoldenCooccurrences.writeFile(format, directory),
        content -> GoldenCooccurrences.decodeFile(format, content, directory));
  }

  @Test
  void forwardIndexKeepsItsContent(@TempDir Path directory) throws IOException {
    assertFileContent(
        "file.forward_index",
        "file.forward_index_content",
        GoldenForwardIndex.writeFile(directory),
        content -> GoldenForwardIndex.decodeFile(content, directory));
  }

  @Test
  void filesOfNestedFieldsKeepTheirContent(@TempDir Path directory) throws IOException {
    Path checkpoint = GoldenStoredColumns.writeCheckpoint(directory);
    assertFileContent(
        "file.stored_columns",
        "file.stored_columns_content",
        Files.readAllBytes(checkpoint.resolve("0.values")),
        content -> GoldenStoredColumns.decodeColumns(content, directory));
    assertFileContent(
        "file.element_terms",
        "file.element_terms_content",
        Files.readAllBytes(checkpoint.resolve("0.elements")),
        content -> GoldenStoredColumns.decodeTerms(content, directory));
  }

  @Test
  void sourcesKeepTheirVariableCodes(@TempDir Path directory) throws IOException {
    assertOutputs("file.variable_sources", GoldenEngineFiles.encodeVariableSources(directory));
  }

  @Test
  void pointsKeepTheirValuesAndLiteralFormats(@TempDir Path directory) throws IOException {
    assertOutputs(
        "file.geo_point",
        GoldenEngineFiles.encodePoints(directory, GoldenFiles.readInputs("points.jsonl")));
  }

  @Test
  void logFilesKeepTheirBytes(@TempDir Path directory) throws IOException {
    assertOutputs("file.log", GoldenEncodings.encodeLogFiles(directory));
  }

  @Test
  void sessionTableKeepsItsBytes() throws IOException {
    assertOutputs("file.session_table", GoldenEncodings.encodeSessionTable());
  }

  @Test
  void framesKeepTheirBytes() throws IOException {
    assertOutputs("transport.frames", GoldenEncodings.encodeFrames());
  }

  /** Compares the decoded {@code content}, and that of each stored file, with the goldens. */
  private static void assertFileContent(
      String fileName,
      String contentName,
      byte[] content,
      IOFunction<byte[], Map<String, String>> decoder)
      throws IOException {
    assertOutputs(contentName, decoder.apply(content));

    List<Sample> storedFiles = GoldenFiles.readGoldens(fileName, Sample.class);
    if (storedFiles.isEmpty()) {
      GoldenFiles.addGolden(fileName, new Sample(content, Map.of()), "its bytes");
    }
    for (Sample storedFile : storedFiles) {
      assertOutputs(contentName, decoder.apply(storedFile.bytes()));
    }
  }

  private static void assertOutputs(String name, Map<String, String> outputsByInput)
      throws IOException {
    for (Output golden : GoldenFiles.readGoldens(name, Output.class)) {
      assertThat(outputsByInput.remove(golden.input()))
          .as(golden.input())
          .isEqualTo(golden.output());
    }
    for (Map.Entry<String, String> entry : outputsByInput.entrySet()) {
      GoldenFiles.addGolden(name, new Output(entry.getKey(), entry.getValue()), entry.getKey());
    }
  }

  /**
   * Returns canonical encodings, shortest first, of the generated values that the codec accepts.
   */
  private static List<byte[]> generateEncodings(BinaryFormat format) {
    ValueGenerator generator = new ValueGenerator();
    Codec<Object> codec = format.codec();
    List<byte[]> encodings = new ArrayList<>();
    RuntimeException lastFailure = null;
    for (int i = 0; i < CANDIDATE_COUNT; i++) {
      try {
        Object value = generator.generateValue(TypeToken.of(format.valueType()), 0);
        byte[] bytes = codec.encode(codec.decode(codec.encode(value)));
        // The order of a hash set with collisions, as in a cardinality, changes at each decoding.
        if (Arrays.equals(bytes, codec.encode(codec.decode(bytes)))) {
          encodings.add(bytes);
        }
      } catch (RuntimeException e) {
        lastFailure = e;
      }
    }
    if (encodings.size() < CANDIDATE_COUNT / 4) {
      throw new AssertionError(
          "ValueGenerator builds too few valid values for " + format, lastFailure);
    }
    encodings.sort(Comparator.comparingInt(bytes -> bytes.length));
    return encodings;
  }
}
