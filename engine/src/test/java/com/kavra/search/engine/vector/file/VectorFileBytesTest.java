package com.kavra.search.engine.vector.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Floats;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.vector.BufferedVectors;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.CodebookTrainer;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.vector.SpaceType;
import com.kavra.search.model.vector.VectorSpace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The vector files of feature version 6 keep their bytes, since every later release reads them. */
final class VectorFileBytesTest {
  private static final int DOCUMENT_COUNT = 3000;
  private static final RowFormat FORMAT = new RowFormat(new VectorSpace(70, SpaceType.L2));

  @ParameterizedTest
  @CsvSource({"false, 75195308, 826043729", "true, 2079469968, 826043729"})
  void filesKeepTheirBytes(boolean isSparse, long rowsChecksum, long cellsChecksum)
      throws IOException {
    Random random = new Random(1);
    BufferedVectors buffer = new BufferedVectors();
    List<byte[]> rows = new ArrayList<>();
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      for (int element = 0; element < (isSparse ? document % 3 : 1); element++) {
        rows.add(FORMAT.encodeRow(Floats.toArray(random.doubles(70).boxed().toList()), element));
        buffer.addRows(document, List.of(new BufferedVectors.FieldRow(0, FORMAT, rows.getLast())));
      }
    }
    Codebook codebook =
        CodebookTrainer.trainCodebook(
            FORMAT, rows.subList(20, 500), rows.subList(0, 20), rows.size(), () -> {});
    SelectedRows selection =
        new SelectedRows(
            FORMAT, DOCUMENT_COUNT, _ -> buffer.getFields().get(0), document -> document);

    try (Directory directory = new ByteBuffersDirectory()) {
      StoredVectors.writeRows(directory, "rows", selection, () -> {});
      StoredCells.writeCells(
          directory, "cells", selection, codebook, StepRunner.createSerial(() -> {}));

      assertThat(List.of(readChecksum(directory, "rows"), readChecksum(directory, "cells")))
          .isEqualTo(List.of(rowsChecksum, cellsChecksum));
    }
  }

  private static long readChecksum(Directory directory, String fileName) throws IOException {
    try (IndexInput input = directory.openInput(fileName, IOContext.READONCE)) {
      return CodecUtil.checksumEntireFile(input);
    }
  }
}
