package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file gives the rows of its clean form, or a message that names the cause and its option. */
final class ImportAmbiguityTest extends ImportTestCase {
  private static final String ROWS = "A1,oak desk,120\nA2,pine shelf,35\n";
  private static final String TABLE = "id,title,price\n" + ROWS;
  private static final List<String> EXPECTED_DOCUMENTS =
      List.of(
          "{\"id\":\"A1\",\"title\":\"oak desk\",\"price\":120}",
          "{\"id\":\"A2\",\"title\":\"pine shelf\",\"price\":35}");

  private int importText(String fileName, String content, String options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(writeFile(fileName, content).toString()));
    if (!options.isEmpty()) {
      arguments.addAll(List.of(options.split(" ")));
    }
    return runCommand(arguments);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Required | unique id,# Required | name,# Optional | price\n" + TABLE,
        "#Required,#Required,#Optional\n" + TABLE,
        "# Exported on Monday, by the shop; version 2\n# Do not edit\n" + TABLE,
        "#TYPE System.Management.Automation.PSCustomObject\n" + TABLE,
        "Spring catalogue\n" + TABLE,
        "id,title,price\n# Unique id,# Name,# In euros\n" + ROWS,
        TABLE + "Total,,155\n",
        TABLE + "# end of file\n"
      })
  void skipsCommentsTitlesAndTotals(String content) throws IOException {
    assertThat(importText("a.csv", content, "")).as("%s", messages).isZero();
    assertThat(server.getDocuments().values()).hasSameElementsAs(EXPECTED_DOCUMENTS);

    assertThat(importText("a.csv", content, "--id-field=id")).as("%s", messages).isZero();
    assertThat(server.getDocuments()).hasSize(4).containsKeys("A1", "A2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Product Name,Maker\noak desk,Acme\npine shelf,Birk\n",
        "Varenr,Navn,Pris\nA1,oak desk,120\nA2,pine shelf,35\n",
        "Navn,Price\noak desk,120\npine shelf,35\n",
        "#,title\n1,oak desk\n2,pine shelf\n",
        "#sku,title,color\nA-1,Name,white\nB-2,Shirt,blue\n",
        "#title,price\nDesk,n/a\nLamp,25\n",
        "# sku,title\nA1,oak desk\nA2,pine shelf\n",
        "colour,title\n#ff0000,#1 desk\n#00ff00,# pine shelf\n",
        "title,price\noak desk,5\nTotal,5\n",
        "title\noak desk\npine shelf\n"
      })
  void recognizesAHeaderWithoutAnOption(String content) throws IOException {
    assertThat(importText("a.csv", content, "")).as("%s", messages).isZero();
    assertThat(server.getDocuments()).hasSize(2);
  }

  @Test
  void rowWithAnIdIsNoRowOfTotals() throws IOException {
    String content = "id,brand,price\n1,Shell,10\n2,Aral,25\n3,Total,35\n";

    assertThat(importText("a.csv", content, "--id-field=id")).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1", "2", "3");
  }

  @Test
  void recognizesAHeaderByTheMapping() throws IOException {
    server.setMapping("{\"properties\":{\"navn\":{\"type\":\"text\"}}}");

    assertThat(importText("a.csv", "navn,farve\nbord,sort\n", "")).isZero();
    assertThat(server.getDocuments()).hasSize(1);
  }

  static Stream<Arguments> listRefusedFiles() {
    String missingHeader = "add a header if that line is a row, or pass --header-line 1";
    String strayQuotes = "line 2: a pair of double quotes joins 3 lines";
    String totalsOrRow = "is a row or the totals of the rows above it";
    String roundedCode = "a code whose last digits a spreadsheet dropped";
    return Stream.of(
        Arguments.of("oak desk,Acme\npine shelf,Birk\nlamp,Lux\n", "", missingHeader),
        Arguments.of("oak desk\npine shelf\n", "", missingHeader),
        Arguments.of("Desk,unknown\nLamp,25\nVase,7\n", "", "a word in place of a number"),
        Arguments.of("Navn,Pris\noak desk,120\npine shelf,35\n", "", missingHeader),
        Arguments.of("Bord,ukendt,ukendt\nLampe,25,2\nVase,7,1\n", "", missingHeader),
        Arguments.of("Desk,Negotiable,n/a\nLamp,25,2\nVase,7,1\n", "", missingHeader),
        Arguments.of("A1,Sofa,2019\nA2,Desk,650\n", "", missingHeader),
        Arguments.of("A1,Sofa,on request\nA2,Desk,650\n", "", missingHeader),
        Arguments.of("Sofa,red,red\nDesk,oak,red\n", "", missingHeader),
        Arguments.of("Sofa,product\nRepair,service\nDesk,product\n", "", missingHeader),
        Arguments.of("oak desk,on request\nlamp,25\nvase,7\n", "", missingHeader),
        Arguments.of("Oak desk,Walnut\nSteel lamp,60W\nRug,2m\n", "", missingHeader),
        Arguments.of("oak desk,furniture,Full Size\nlamp,lighting,Small\n", "", missingHeader),
        Arguments.of("#Navn,Pris\nBord,ukendt\nLampe,25\nVase,7\n", "", "or --header-line 2"),
        Arguments.of("no,brand,price\n1,Shell,10\n2,Aral,25\n3,Total,17\n", "", totalsOrRow),
        Arguments.of("brand,price\nShell,10\nAral,20\nTotal,30\nMobil,12\n", "", totalsOrRow),
        Arguments.of(TABLE + "Subtotal,,155\nB1,rug,3\nTotal,,158\n", "--id-field=id", totalsOrRow),
        Arguments.of("Unique key,Shown in lists,In euros\n" + TABLE, "", "or --header-line 2"),
        Arguments.of("id,title,price\n,-,EUR\n" + ROWS, "", "remove it if it lists units"),
        Arguments.of("SKU,Name,Price\n" + TABLE, "", "or --header-line 2"),
        Arguments.of("id,title\na,\"Big, red sofa\nb,Desk\nc,TV 27\"\n", "", strayQuotes),
        Arguments.of("id,title,w\na,\"Sofa,x\nb,Desk,y\nc,TV, 27\",z\n", "", strayQuotes),
        Arguments.of("id, title\na, \"Big, red sofa\nb, Desk\nc, TV 27\"\n", "", strayQuotes),
        Arguments.of("\"id\",\"title\"\n\"a\",\"Sofa\nb,Desk\nc,27\"\n", "", strayQuotes),
        Arguments.of("title\n\"Luna lamp\nDesk\nTV 27\"\n", "", strayQuotes),
        Arguments.of("id,title\na,\"Big, red sofa\nc,TV 27\"\n", "", "joins 2 lines"),
        Arguments.of("ean,title\n4.00638E+12,desk\n", "", roundedCode),
        Arguments.of("ean;title\n4,00638E+12;desk\n", "", roundedCode),
        Arguments.of("ean,title\n4.00638E+12,desk\n", "--id-field=ean", roundedCode),
        Arguments.of("ean,title\nn/a,lamp\n4.00638E+012,desk\n", "", roundedCode),
        Arguments.of("ean,title\n96385074.0,lamp\n4.00638e+07,desk\n", "", roundedCode),
        Arguments.of("mappedKeyword,title\n4E+12,desk\n", "", roundedCode),
        Arguments.of("mappedLong,title\n4.00638E+12,desk\n", "", roundedCode),
        Arguments.of(TABLE, "--id-field=ID", "pass --id-field 'id'"),
        Arguments.of(TABLE, "--id-field=sku", "pass one of them as --id-field"),
        Arguments.of(TABLE, "--id-field=id --version-field=v", "one of them as --version-field"),
        Arguments.of("Shop,Berlin\n" + TABLE, "--id-field=id", "pass --header-line 2"),
        Arguments.of(TABLE.replace(',', '^'), "--id-field=id", "pass the --delimiter"),
        Arguments.of(TABLE, "--header-line=9", "ends before --header-line 9"),
        Arguments.of("\"id,title\nA1,desk\n", "", "invalid CSV"),
        Arguments.of("id,title\n\"a\",\"12\\\" vinyl\"\n", "", "write a double quote inside"),
        Arguments.of("{\"id\":1,\"title\":\"desk\"}\n", "", "pass --format json"));
  }

  @ParameterizedTest
  @MethodSource("listRefusedFiles")
  void storesNothingAndNamesTheCause(String content, String options, String expectedMessage)
      throws IOException {
    server.setMapping(
        "{\"properties\":{\"mappedKeyword\":{\"type\":\"keyword\"},\"mappedLong\":{\"type\":\"long\"}}}");

    assertThat(importText("a.csv", content, options)).isOne();
    assertThat(messages.toString()).contains(expectedMessage);
    assertThat(server.getDocuments()).isEmpty();
  }

  @Test
  void commasInATsvFileNeedTheDelimiter() throws IOException {
    assertThat(importText("a.tsv", TABLE, "")).isOne();
    assertThat(messages.toString()).contains("pass --delimiter ','");

    assertThat(importText("a.tsv", TABLE, "--delimiter=,")).isZero();
    assertThat(server.getDocuments().values()).hasSameElementsAs(EXPECTED_DOCUMENTS);
  }

  @ParameterizedTest
  @CsvSource({
    "'id,v\na,4.00638E+12', --scientific-notation, 4006380000000",
    "'id,v\na,4.006381333931E+12', --quotes, 4006381333931",
    "'id,v\na,1e+05', --quotes, 100000",
    "'id,v\na,-0.0', --quotes, -0.0",
    "'id,v\nb,0.5\na,4.00638E+12', --quotes, 4006380000000"
  })
  void readsAnExactNumber(String content, String option, String expectedValue) throws IOException {
    server.setMapping("{}");

    assertThat(runImport(writeFile("a.csv", content), option)).isZero();
    assertThat(server.getDocuments().get("a")).endsWith(":" + expectedValue + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'dynamic_templates':[{'t':{'match_mapping_type':'double','mapping':{'type':'double','fields':{'raw':{'type':'keyword'}}}}}]}",
        "{'properties':{'v':{'type':'double','fields':{'raw':{'type':'keyword'}}}}}",
        "{'properties':{'v':{'type':'double','copy_to':'all'},'all':{'type':'text'}}}"
      })
  void keepsTheTextOfANumberThatIsIndexedAsAString(String mapping) throws IOException {
    server.setMapping(mapping.replace('\'', '"'));
    String json = writeFile("b.jsonl", "{\"id\":\"d\",\"v\":-0}").toString();

    assertThat(runImport(writeFile("a.csv", "id,v\na,1E+5\nb,-0.0\nc,1.5e-03\n"), json)).isZero();
    assertThat(server.getDocuments())
        .isEqualTo(
            Map.of(
                "a", "{\"id\":\"a\",\"v\":1E+5}",
                "b", "{\"id\":\"b\",\"v\":-0.0}",
                "c", "{\"id\":\"c\",\"v\":1.5e-03}",
                "d", "{\"id\":\"d\",\"v\":-0}"));
  }

  @Test
  void encodingIsNotAdvisedAgainstAByteOrderMark() throws IOException {
    Path file = writeFile("a.csv", "\ufeff" + TABLE);
    Files.write(file, new byte[] {(byte) 0xe9, ','}, StandardOpenOption.APPEND);

    assertThat(runImport(file)).isOne();
    assertThat(messages.toString())
        .contains("line 4", "byte order mark")
        .doesNotContain("--encoding");
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "10, 0"})
  void manyCellsWithLineBreaksShowThatQuotesAreDeliberate(int certainCount, int expectedExitCode)
      throws IOException {
    String content =
        "id,description\na,\"Oak\nRed, blue\"\n" + "b,\"Oak\nSeats six\"\n".repeat(certainCount);

    assertThat(importText("a.csv", content, "")).isEqualTo(expectedExitCode);
    assertThat(server.getDocuments()).hasSize(expectedExitCode == 0 ? 2 : 0);
  }
}
