package com.kavra.search.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ImportCommandTest extends ImportTestCase {
  private static final String CSV = "id,title,price\n1,\"Café, red\",19.99\n2,Lamp,1250\n";
  private static final String FIRST_JSON = "{\"id\":\"1\",\"title\":\"Café, red\",\"price\":19.99}";
  private static final String SECOND_JSON = "{\"id\":\"2\",\"title\":\"Lamp\",\"price\":1250.0}";
  private static final String JSON_LINES = FIRST_JSON + "\n" + SECOND_JSON + "\n";
  private static final Map<String, String> EXPECTED = Map.of("1", FIRST_JSON, "2", SECOND_JSON);

  static Stream<Arguments> listEquivalentFiles() {
    return Stream.of(
        Arguments.of("clean.csv", CSV.getBytes(UTF_8)),
        Arguments.of("bom-crlf.csv", ("\ufeff" + CSV.replace("\n", "\r\n")).getBytes(UTF_8)),
        Arguments.of("utf-16.csv", ("\ufeff" + CSV).getBytes(UTF_16LE)),
        Arguments.of("blank-rows.csv", ("\n" + CSV.replace("\n", "\n,,\n\n")).getBytes(UTF_8)),
        Arguments.of("title.csv", ("Spring catalogue,,\n\n" + CSV).getBytes(UTF_8)),
        Arguments.of(
            "semicolons.csv",
            "sep=;\nid;title;price\n1;Café, red;19,99\n2;Lamp;1.250\n".getBytes(UTF_8)),
        Arguments.of(
            "tabs.tsv", "id\ttitle\tprice\n1\tCafé, red\t19.99\n2\tLamp\t1,250\n".getBytes(UTF_8)),
        Arguments.of("lines.jsonl", JSON_LINES.getBytes(UTF_8)),
        Arguments.of(
            "bom-crlf.jsonl", ("\ufeff" + JSON_LINES.replace("\n", "\r\n\r\n")).getBytes(UTF_8)),
        Arguments.of("array.JSON", ("[" + FIRST_JSON + ",\n" + SECOND_JSON + "]").getBytes(UTF_8)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listEquivalentFiles")
  void readsEachFormAsTheSameDocuments(String fileName, byte[] content) throws IOException {
    assertThat(runImport(Files.write(directory.resolve(fileName), content))).isZero();
    assertThat(server.getDocuments()).isEqualTo(EXPECTED);
  }

  @Test
  void readsGzipAndZip() throws IOException {
    Path gzipFile = directory.resolve("rows.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(gzipFile))) {
      output.write(CSV.getBytes(UTF_8));
    }
    Path zipFile = directory.resolve("rows.zip");
    try (var output = new ZipOutputStream(Files.newOutputStream(zipFile))) {
      output.putNextEntry(new ZipEntry("__MACOSX/._rows.json"));
      output.putNextEntry(new ZipEntry("rows.json"));
      output.write("{\"id\":3}".getBytes(UTF_8));
    }
    assertThat(runImport(gzipFile, zipFile.toString())).isZero();
    assertThat(server.getDocuments())
        .containsAllEntriesOf(EXPECTED)
        .containsEntry("3", "{\"id\":3}");
  }

  @Test
  void namesTheLineOfUndecodableTextAndAcceptsAnEncoding() throws IOException {
    Path file = Files.write(directory.resolve("legacy.csv"), CSV.getBytes(ISO_8859_1));
    assertThat(runImport(file)).isOne();
    assertThat(messages.toString()).contains("legacy.csv, line 2", "--encoding");
    assertThat(server.getDocuments()).isEmpty();

    assertThat(runImport(file, "--encoding", "windows-1252")).isZero();
    assertThat(server.getDocuments()).isEqualTo(EXPECTED);
  }

  @Test
  void refusesToGuessAnAmbiguousNumber() throws IOException {
    Path file = writeFile("prices.csv", "id;price\n1;1.250\n");
    assertThat(runImport(file)).isOne();
    assertThat(messages.toString()).contains("line 2", "[1.250]", "--decimal-separator");
    assertThat(server.getDocuments()).isEmpty();

    assertThat(runImport(file, "--decimal-separator", "comma")).isZero();
    assertThat(server.getDocuments()).containsEntry("1", "{\"id\":\"1\",\"price\":1250}");
  }

  @Test
  void namesFootnotesAndNumbersThatStayText() throws IOException {
    assertThat(runImport(writeFile("sheet.csv", "id,price,stock\n1,$5.00,2\nSource: ERP\n")))
        .isOne();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
    assertThat(messages.toString())
        .contains("line 2: [$5.00] in column [price]", "line 3: [Source: ERP] has no delimiter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"25 Jan 2026", "25-Jan-26", "January 25, 2026", "25. März 2026"})
  void namesDatesWithAMonthNameThatStayText(String date) throws IOException {
    assertThat(runImport(writeFile("sheet.csv", "id,listed\n1,\"" + date + "\"\n"))).isZero();
    assertThat(messages.toString()).contains("[" + date + "] in column [listed]", "as text");
  }

  static Stream<Arguments> listOrdinaryCells() {
    return Stream.of(
        Arguments.of("a.csv", "id,v\n1,red|wool|winter|sale|new\n", "\"red|wool|winter|sale|new\""),
        Arguments.of("a.csv", "id,v\n1,a;b;c;d;e\n", "\"a;b;c;d;e\""),
        Arguments.of("a.tsv", "id\tv\n1\t\"Luna\" desk lamp\n", "\"\\\"Luna\\\" desk lamp\""),
        Arguments.of(
            "a.tsv", "id\tv\n1\t\"\"\"Luna\"\" desk lamp\"\n", "\"\\\"Luna\\\" desk lamp\""),
        Arguments.of("a.csv", "id,v\n1,12E3\n", "\"12E3\""),
        Arguments.of("a.csv", "id,v\n1,+4930123456\n", "\"+4930123456\""),
        Arguments.of("a.csv", "id,v\n1,1.5E-03\n", "0.0015"),
        Arguments.of("a.csv", "id,v\n1,.5\n", "0.5"));
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryCells")
  void readsACellAsItWasWritten(String fileName, String content, String expected)
      throws IOException {
    assertThat(runImport(writeFile(fileName, content))).isZero();
    assertThat(server.getDocuments())
        .isEqualTo(Map.of("1", "{\"id\":\"1\",\"v\":" + expected + "}"));
  }

  @Test
  void storesRowsThatResembleFooters() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,title,price\n1,,\nTotal,engine oil,30\n")))
        .isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1", "Total");
  }

  static Stream<Arguments> listAmbiguousFiles() {
    return Stream.of(
        Arguments.of(
            "a.tsv",
            "n\tname\n1\t\"Luna lamp\n2\tDesk\n3\t27\"\n",
            "--no-quotes",
            "{\"n\":2,\"name\":\"Desk\"}"),
        Arguments.of("a.tsv", "n\tname\n1\t\"a\tb\"\n", "--quotes", "{\"n\":1,\"name\":\"a\\tb\"}"),
        Arguments.of(
            "a.csv",
            "n,sizes\n1,\"38,40\"\n",
            "--decimal-separator=point",
            "{\"n\":1,\"sizes\":\"38,40\"}"),
        Arguments.of("a.csv", "n;weight, kg\n1;2\n", "--delimiter=;", "{\"n\":1,\"weight, kg\":2}"),
        Arguments.of("a.csv", "tags\nred|wool\n", "--header-line=1", "{\"tags\":\"red|wool\"}"),
        Arguments.of(
            "a.csv",
            "Exported,Monday\nn,v,w\n1,a,b\n",
            "--header-line=2",
            "{\"n\":1,\"v\":\"a\",\"w\":\"b\"}"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousFiles")
  void stopsAtAnAmbiguityUntilAnOptionResolvesIt(
      String fileName, String content, String option, String expected) throws IOException {
    String file = writeFile(fileName, content).toString();

    assertThat(runCommand(List.of(file))).isOne();
    assertThat(messages.toString()).contains(option.replaceFirst("=.*", ""));
    assertThat(server.getDocuments()).isEmpty();

    assertThat(runCommand(List.of(file, option))).isZero();
    assertThat(server.getDocuments()).containsValue(expected);
  }

  @Test
  void mapsAFieldAsTextIfOnlySomeValuesAreDates() throws IOException {
    server.setMapping("{}");
    Path csv = writeFile("a.csv", "id,note,day\n1,2026-01-05,2026-01-05\n2,call back,2026-01-06\n");
    Path json = writeFile("a.jsonl", "{\"id\":3,\"a\":{\"b\":[\"2026-01-05\",\"soon\"]}}");

    assertThat(runImport(csv, json.toString())).isZero();
    assertThat(server.getMappingUpdates())
        .satisfiesExactly(
            update -> assertThat(update).contains("\"note\":{\"type\":\"text\""),
            update ->
                assertThat(update).contains("\"a\":{\"properties\":{\"b\":{\"type\":\"text\""));
  }

  @Test
  void countsRowsThatReplaceADocument() throws IOException {
    assertThat(runImport(writeFile("a.csv", "id,size\n1,S\n1,M\n1,L\n2,S\n"))).isZero();
    assertThat(messages.toString()).contains("Stored 4 rows", "2 of the stored rows replaced");
  }

  @Test
  void keepsCodesAsText() throws IOException {
    server.setMapping("{\"properties\":{\"model\":{\"type\":\"keyword\"}}}");
    Path file = writeFile("codes.csv", "id,ean,model,new\n007,0095205,1.10,TRUE\n");
    assertThat(runImport(file)).isZero();
    assertThat(server.getDocuments())
        .containsEntry(
            "007", "{\"id\":\"007\",\"ean\":\"0095205\",\"model\":\"1.10\",\"new\":true}");
  }

  @Test
  void storesGoodRowsAndFailsForTheOthers() throws IOException {
    server.queueItemStatuses("4", 400);
    Path file =
        writeFile("rows.csv", "id,title\n1,\"two\nlines\"\n2,a,b\n,no id\n4,refused\n5,e\n");
    assertThat(runImport(file)).isOne();
    assertThat(server.getDocuments()).containsOnlyKeys("1", "5");
    assertThat(messages.toString())
        .contains(
            "line 4: [b]", "line 5: the row has no value for --id-field", "line 6: status 400")
        .contains("Stored 2 rows in listings, rejected 3");
  }

  @Test
  void namesTheLineOfMalformedJson() throws IOException {
    assertThat(runImport(writeFile("rows.jsonl", JSON_LINES + "{\"id\":3,}\n"))).isOne();
    assertThat(messages.toString()).contains("rows.jsonl, line 3: invalid JSON");
    assertThat(server.getDocuments()).isEqualTo(EXPECTED);
  }

  @Test
  void writesIntegersAsFractionsInAnUnmappedFieldThatHasBoth() throws IOException {
    server.setMapping("{\"properties\":{\"weight\":{\"type\":\"double\"}}}");
    String rows =
        """
        {"id":1,"offer":{"prices":[5]},"weight":2,"stock":3}
        {"id":2,"offer":{"prices":[5.99]},"weight":2.5,"stock":4}
        """;

    assertThat(runImport(writeFile("rows.jsonl", rows))).isZero();
    assertThat(server.getDocuments())
        .containsEntry("1", "{\"id\":1,\"offer\":{\"prices\":[5.0]},\"weight\":2,\"stock\":3}");
  }

  @Test
  void namesAnIntegerFieldThatReceivesFractions() throws IOException {
    server.setMapping("{\"properties\":{\"price\":{\"type\":\"long\"}}}");

    runImport(writeFile("rows.csv", CSV), writeFile("rows.jsonl", JSON_LINES).toString());

    assertThat(messages.toString())
        .contains("rows.csv: [price] has fractions", "rows.jsonl: [price] has fractions");
  }

  @Test
  void refusesTheBodyOfABulkRequest() throws IOException {
    Path file = writeFile("bulk.ndjson", "{\"index\":{\"_id\":\"1\"}}\n" + FIRST_JSON + "\n");

    assertThat(runImport(file)).isOne();
    assertThat(messages.toString()).contains("bulk.ndjson, line 1", "/_bulk");
    assertThat(server.getDocuments()).isEmpty();
  }

  @Test
  void namesTheMemberThatWrapsTheRows() throws IOException {
    Path file = writeFile("page.json", "{\"products\":[" + FIRST_JSON + "," + SECOND_JSON + "]}");

    assertThat(runImport(file)).isOne();
    assertThat(messages.toString()).contains("the 2 objects in [products]");
  }

  @Test
  void retriesBusyAndUnavailableAnswersWithoutReorderingAnId() throws IOException {
    server.queueRequestStatuses(503, 429);
    server.queueItemStatuses("1", 429, 503);
    assertThat(runImport(writeFile("rows.jsonl", "{\"id\":\"1\"}\n" + JSON_LINES))).isZero();
    assertThat(server.getDocuments()).isEqualTo(EXPECTED);
  }

  @Test
  void versionFieldKeepsNewerDocuments() throws IOException {
    server.setVersion("repriced", 9);
    server.setVersion("older", 4);
    Path file = writeFile("a.csv", "_id,_version,price\nrepriced,5,100\nolder,5,50\nnew,5,1\n");

    assertThat(runCommand(List.of("--id-field=_id", "--version-field=_version", file.toString())))
        .isZero();
    assertThat(server.getDocuments())
        .isEqualTo(Map.of("older", "{\"price\":50}", "new", "{\"price\":1}"));
    assertThat(messages.toString()).contains("Stored 2 rows", "Skipped 1 rows");
  }

  @Test
  void rowWithoutAValidVersionIsRejected() throws IOException {
    Path file = writeFile("a.jsonl", "{\"id\":1}\n{\"id\":2,\"v\":1.5}\n{\"id\":3,\"v\":-1}");

    assertThat(runImport(file, "--version-field=v")).isOne();
    assertThat(server.getDocuments()).isEmpty();
    assertThat(messages.toString()).contains("rejected 3", "--version-field [v] must be");
  }
}
