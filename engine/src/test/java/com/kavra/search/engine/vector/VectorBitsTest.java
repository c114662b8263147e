package com.kavra.search.engine.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.ModelIds;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.vector.SpaceType;
import com.kavra.search.model.vector.VectorSpace;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rows, codebooks, cells and ranks have the same bits under every SIMD width, and in every release:
 * they are stored, and replicas must agree on them.
 */
final class VectorBitsTest {
  private static final long EXPECTED_DIGEST = -4340186944748196605L;

  @ParameterizedTest
  @CsvSource({
    "16, jdk.incubator.vector",
    "32, jdk.incubator.vector",
    "64, jdk.incubator.vector",
    "64, java.base"
  })
  void everySimdWidthGivesTheSameBits(int vectorBytes, String module)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-XX:MaxVectorSize=" + vectorBytes,
                "--add-modules=" + module,
                "-cp",
                System.getProperty("java.class.path"),
                VectorBitsTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).strip())
        .isEqualTo(Long.toString(EXPECTED_DIGEST));
    assertThat(process.waitFor()).isZero();
  }

  /** Prints a digest of everything that is computed for some vectors. */
  static void main() {
    BinaryWriter results = new BinaryWriter();
    for (SpaceType type : SpaceType.values()) {
      RowFormat format = new RowFormat(new VectorSpace(70 + 50 * type.ordinal(), type));
      Random random = new Random(1);
      List<byte[]> rows =
          Stream.generate(() -> format.encodeRow(generateVector(random, format), 0))
              .limit(300)
              .toList();
      Codebook codebook =
          CodebookTrainer.trainCodebook(
              format, rows.subList(20, rows.size()), rows.subList(0, 20), rows.size(), () -> {});
      results.writeLong(codebook.getId());
      DecodedRow query = new DecodedRow(format).setRow(rows.getFirst(), 0);
      CellRanking ranking = new CellRanking(codebook, query);
      for (byte[] row : rows) {
        long pair = ranking.assignCells(row);
        results
            .writeByteArray(row)
            .writeLong(pair)
            .writeFloat(query.computeSimilarity(row))
            .writeFloat(ranking.computeCap(row, pair, Float.POSITIVE_INFINITY));
      }
    }
    System.out.println(ModelIds.computeId(results.toByteArray()));
  }

  private static float[] generateVector(Random random, RowFormat format) {
    float[] vector = new float[format.getSpace().dimension()];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (random.nextFloat() - 0.5f) / (1 + i % 7);
    }
    return vector;
  }
}
