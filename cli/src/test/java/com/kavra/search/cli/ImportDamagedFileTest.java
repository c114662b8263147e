package com.kavra.search.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged or ambiguous file gives its right rows or an error, never other rows. */
final class ImportDamagedFileTest extends ImportTestCase {
  private static final String PRICES = "id,price\n1,19.99\n2,29.99\n";
  private static final String FIRST_ROW = "{\"id\":\"1\",\"price\":19.99}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,v,w,,,\n1,Table,\"Oak\nSeats six\",,,\n",
        "id,v,w\n1,\"Flat 3, Rose House, Leeds\n12, High Street\",5\n",
        "id,v,w\n1,\"Oak, brass, steel\nRed, blue\",5\n",
        "id,v,w,x\n1,\"Oak\nSeats six\",5,1\n",
        "\"id\",\"v\"\n\"1\",\"Oak.\n\nRed, blue.\"\n"
      })
  void cellWithALineBreakNeedsNoOption(String content) throws IOException {
    assertThat(runImport(writeFile("a.csv", content), "--short-rows")).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
  }

  @Test
  void quotedParagraphsAreOneCell() throws IOException {
    assertThat(
            runImport(writeFile("a.csv", "id,v,w\n1,\"Lamp\n\nOak, brass\nRed, blue, green\",5\n")))
        .isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {",,Total", "2,x,TBD"})
  void rejectedRowDoesNotChangeTheTypeOfAColumn(String row) throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,,price\n1,,19.99\n" + row))).isOne();
    assertThat(server.getDocuments().values()).containsExactly(FIRST_ROW);
  }

  @Test
  void objectWithoutAnIdDoesNotChangeTheTypeOfAField() throws IOException {
    server.setMapping("{}");

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1,\"v\":5}\n{\"v\":\"Total\"}"))).isOne();
    assertThat(server.getMappingUpdates()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"104 110 116", "10.100.100.100"})
  void groupedIntegerGetsANote(String cell) throws IOException {
    assertThat(runImport(writeFile("a.csv", "id;v\n1;" + cell))).isZero();
    assertThat(messages.toString()).contains("[" + cell + "] in column [v] is read as one number");
  }

  @Test
  void refusesAFirstRowWithACellLikeAColumnName() throws IOException {
    assertFileIsRefused(
        "Oak desk,product\nSteel lamp,accessory\nGlass vase,decoration\n", "--header-line 1");
  }

  @Test
  void refusesStrayQuotesAmongManyCellsWithLineBreaks() throws IOException {
    String quotedRows =
        IntStream.range(0, 12).mapToObj(id -> id + ",Desk,\"Oak\nSeats six\"\n").collect(joining());

    assertFileIsRefused(
        "id,title,note\n" + quotedRows + "20,\"Luna lamp,red\n21,Desk,oak\n22,27\",blue\n",
        "line 26: a pair of double quotes");
  }

  @Test
  void refusesASecondTableWithOtherColumns() throws IOException {
    assertFileIsRefused(
        "title,brand\nOak desk,Acme\n\nwarehouse,city\nNorth,Leeds\n",
        "line 4: [warehouse, city] is the header of another table");
  }

  private void assertFileIsRefused(String content, String expectedMessage) throws IOException {
    assertThat(runCommand(List.of(writeFile("a.csv", content).toString()))).isOne();
    assertThat(messages.toString()).contains(expectedMessage);
    assertThat(server.getDocuments()).isEmpty();
  }

  static Stream<Arguments> listRefusedFiles() {
    return Stream.of(
        Arguments.of("a.tsv", "\"id\"\t\"v\"\n\"a\"\t\"12\\\" vinyl\"\n", "--no-quotes"),
        Arguments.of("a.tsv", "id\tv\n\"a\"\t\"hat\"\n\"b\"\t\"Desk la", "--no-quotes"),
        Arguments.of(
            "a.csv",
            "n,name,w\n1,\"Luna lamp,5\n2,Desk,6\n3,27\",7\n",
            "line 2: a pair of double quotes"),
        Arguments.of("a.csv", "n,name,w\n1,\"Luna lamp,5\n2,27\",\n", "--quotes"),
        Arguments.of("a.csv", "n,name,w\n1,\"Luna lamp,5,\n2,27\",7,\n", "--quotes"),
        Arguments.of("a.csv", "n,name,w\n1,\"Luna lamp,5\n\n2,Desk, oak,6\n3,27\",7\n", "--quotes"),
        Arguments.of("a.csv", "id,v\n1,\"1,2\n3,4\"\n", "--quotes"),
        Arguments.of("a.csv", "n,name,w\n1,Lamp,\"\n2,Desk,\"\n", "--quotes"),
        Arguments.of("a.csv", "n,sizes\n1,\"104,110,116\"\n2,134\n", "line 2: [104,110,116]"),
        Arguments.of("a.csv", "n,weight\n1,1.250\n2,\"2,5\"\n3,12.5\n", "line 4: [12.5]"),
        Arguments.of("a.csv", "title\nRed shoes\n\nLamp; brass\nDesk; oak\n", "--header-line"),
        Arguments.of("a.csv", "Exported:,Monday\n\n" + PRICES, "--header-line"),
        Arguments.of("a.csv", "Exported:,2026-01-01\n" + PRICES, "--header-line"),
        Arguments.of("a.csv", "n,name,w\n1,\"Big, red sofa,5\n2,Desk,6\n3,27\",7\n", "--quotes"),
        Arguments.of("a.csv", "n,v,price\n1,a,5\n\nn,v,stock\n2,b,7\n", "line 4: [n, v, stock]"),
        Arguments.of("a.csv", "n\0,\0v\0\n\0a\0,\0b\0", "--encoding"),
        Arguments.of("a.csv", "\0n\0,\0v\0\n\0a\0,\0b", "--encoding"),
        Arguments.of("a.csv", PRICES + "price,id\n5,3\n", "line 4"));
  }

  @ParameterizedTest
  @MethodSource("listRefusedFiles")
  void storesNothingAndNamesTheCause(String fileName, String content, String expectedMessage)
      throws IOException {
    server.setMapping("{\"properties\":{\"weight\":{\"type\":\"double\"}}}");

    assertThat(runCommand(List.of(writeFile(fileName, content).toString()))).isOne();
    assertThat(messages.toString()).contains(expectedMessage);
    assertThat(server.getDocuments()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,price", "\"id\",\"price\""})
  void skipsTheHeaderOfAConcatenatedFile(String header) throws IOException {
    assertThat(
            runImport(
                writeFile("a.csv", "\ufeff%1$s\n1,19.99\n\ufeff%1$s\n2,29.99\n".formatted(header))))
        .isZero();
    assertThat(server.getDocuments()).hasSize(2).containsEntry("1", FIRST_ROW);
  }

  @Test
  void rowMayRepeatColumnNames() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,Red,Blue\nx,Red,\n\ny,Red,Blue\n"))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("x", "y");
  }

  @Test
  void headerWithANumberGetsANote() throws IOException {
    assertThat(runCommand(List.of(writeFile("a.csv", "city,2019\nOslo,6\n").toString()))).isZero();
    assertThat(messages.toString()).contains("[city, 2019] is read as the header");
  }

  @Test
  void tabSeparatedCellMayStartWithAQuotedWordAndEndWithInches() throws IOException {
    assertThat(runImport(writeFile("a.tsv", "id\tv\n1\t\"Alto\" shelf 40\"\n2\tDesk\n"))).isZero();
    assertThat(server.getDocuments())
        .hasSize(2)
        .containsEntry("1", "{\"id\":\"1\",\"v\":\"\\\"Alto\\\" shelf 40\\\"\"}");
  }

  @Test
  void rejectsARowThatIsWiderThanTheHeaderAndTheOtherRows() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,price,stock\n1,19.99,\n2,29,99,\n"))).isOne();
    assertThat(server.getDocuments()).isEqualTo(Map.of("1", FIRST_ROW));
    assertThat(runImport(writeFile("b.csv", "id,price\n1,19.99,\n2,29.99,\n"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,Desk\nlamp,29.99\n", "2,De", "Exported,Monday\n"})
  void rejectsARowThatIsNarrowerThanTheHeader(String damagedLines) throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,title,price\n1,,19.99\n" + damagedLines))).isOne();
    assertThat(messages.toString()).contains("line 3", "has 2 cells", "--short-rows");
    assertThat(server.getDocuments()).isEqualTo(Map.of("1", FIRST_ROW));
  }

  @Test
  void storesShortRowsWithTheOption() throws IOException {
    Path file = writeFile("a.csv", "id,price,stock\n1,19.99\n2,29.99,4\n");

    assertThat(runImport(file, "--short-rows")).isZero();
    assertThat(server.getDocuments()).hasSize(2).containsEntry("1", FIRST_ROW);
  }

  @Test
  void trailingDelimiterOfTheHeaderIsNoColumn() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,price,\n1,19.99\n"))).isZero();
    assertThat(server.getDocuments()).isEqualTo(Map.of("1", FIRST_ROW));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lamp,brass", "2,Desk,oak,29.99", "2,Desk,oak,"})
  void shiftedCellsDoNotChangeTheTypeOfAColumn(String damagedLine) throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,price,title\n1,19.99,\n" + damagedLine))).isOne();
    assertThat(server.getDocuments()).isEqualTo(Map.of("1", FIRST_ROW));
  }

  @Test
  void shiftedFirstRowDoesNotChangeTheTypeOfAColumn() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,price,title\n2,Desk,oak,\n1,19.99,\n"))).isOne();
    assertThat(server.getDocuments()).isEqualTo(Map.of("1", FIRST_ROW));
  }

  @Test
  void keepsATelephoneNumberAndAnUnpairedSurrogate() throws IOException {
    Path json = writeFile("a.jsonl", "{\"id\":2,\"v\":\"\\ud83d \\ud83d\"}");

    assertThat(runImport(writeFile("a.csv", "id,v\n1,+48 601 234 567\n"), json.toString()))
        .isZero();
    assertThat(server.getDocuments().get("1")).contains("\"+48 601 234 567\"");
    assertThat(server.getDocuments().get("2")).containsIgnoringCase("\"\\ud83d \\ud83d\"");
  }

  @Test
  void refusesAGzipFileWhoseSecondMemberIsTruncated() throws IOException {
    byte[] member = compressWithGzip(FIRST_ROW);
    for (int length = 1; length <= member.length; length++) {
      assertThat(server.getDocuments()).isEmpty();
      Path file =
          Files.write(
              directory.resolve("a.jsonl.gz"), Bytes.concat(member, Arrays.copyOf(member, length)));
      assertThat(runImport(file)).isEqualTo(length < member.length ? 1 : 0);
    }
    assertThat(messages.toString()).contains("Stored 2 rows");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 512, 20_000})
  void acceptsZerosOnlyAtTheEndOfAGzipFile(int zeroCount) throws IOException {
    byte[] member = compressWithGzip(FIRST_ROW);
    byte[] padded = Bytes.concat(member, compressWithGzip("{\"id\":2}"), new byte[zeroCount]);
    Path file = directory.resolve("a.jsonl.gz");

    assertThat(runImport(Files.write(file, Bytes.concat(padded, member)))).isOne();
    assertThat(server.getDocuments()).isEmpty();
    assertThat(runImport(Files.write(file, padded))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1", "2");
  }

  @Test
  void refusesAZipEntryWithAWrongChecksum() throws IOException {
    assertThat(runImport(writeZip(Map.of("a.jsonl", FIRST_ROW), "19.99", "11.99"))).isOne();
    assertThat(server.getDocuments()).isEmpty();
  }

  @Test
  void readsZipEntriesWithOneNameAndSkipsHiddenDirectories() throws IOException {
    Map<String, String> entries =
        Map.of("./a.csv", PRICES, "./b.csv", "id,price\n3,1\n", ".old/c.csv", "id,price\n4,1\n");

    assertThat(runImport(writeZip(entries, "b.csv", "a.csv"))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1", "2", "3");
  }

  private static byte[] compressWithGzip(String text) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(buffer)) {
      output.write(text.getBytes(UTF_8));
    }
    return buffer.toByteArray();
  }

  /** Writes an uncompressed archive, with {@code original} replaced in its bytes. */
  private Path writeZip(Map<String, String> entries, String original, String replacement)
      throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (var output = new ZipOutputStream(buffer)) {
      output.setLevel(Deflater.NO_COMPRESSION);
      for (Map.Entry<String, String> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        output.write(entry.getValue().getBytes(UTF_8));
      }
    }
    return Files.writeString(
        directory.resolve("a.zip"),
        buffer.toString(ISO_8859_1).replace(original, replacement),
        ISO_8859_1);
  }

  @Test
  void firstLineWithANumberOtherThanAYearNeedsTheHeaderLine() throws IOException {
    String file = writeFile("a.csv", "A1,Sofa,19.99\nA2,Desk,650\n").toString();

    assertThat(runCommand(List.of(file))).isOne();
    assertThat(server.getDocuments()).isEmpty();
    assertThat(messages.toString()).contains("[19.99]", "--header-line 1");
    assertThat(runCommand(List.of("--header-line=1", file))).isZero();
  }
}
