package com.kavra.search.acceptance.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * {@code kavra import} gives the mapping and the matches that one {@code _bulk} of the same rows
 * gives. Where that request rejects a row, the reference has the rows with text first, because the
 * importer chooses a type that holds every value. JSON literals use single quotes.
 */
final class ImportEquivalenceIT {
  private static final int CASE_COUNT = Integer.getInteger("import.case.count", 120);
  private static final String TEXT = "A5";
  private static final String STRING_TYPE_PATTERN = "keyword|text";
  private static final List<String> INTEGERS = List.of("9", "17", "120");
  private static final List<String> FRACTIONS = List.of("9.5", "0.25", "12345678.5");
  private static final List<List<String>> VALUE_POOLS =
      List.of(
          INTEGERS,
          FRACTIONS,
          List.of("9", "9.5"),
          List.of("9", "17", "0.25"),
          List.of("9", "17", "9.5", "12345678.5"),
          List.of("9", "17", TEXT),
          List.of("9", "9.5", TEXT),
          List.of("true", "false"));
  private static final List<String> CONDITIONS =
      List.of(
          "'match':'v'",
          "'match':'v','match_mapping_type':'long'",
          "'unmatch':'copy','match_mapping_type':'long'",
          "'unmatch':'copy','match_mapping_type':'double'",
          "'match':'v','match_mapping_type':'string'",
          "'match':'v','match_mapping_type':'boolean'");
  private static final List<String> TYPES = List.of("integer", "long", "double", "keyword", "text");
  private static final List<String> PARAMETERS =
      List.of(
          "", "", ",'fields':{'raw':{'type':'keyword'}}", ",'copy_to':'all'", ",'copy_to':'copy'");

  private record Row(int id, String value) {}

  private static TestCluster cluster;
  private static RestClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = TestCluster.start(clusterDirectory, 1);
    client = cluster.getClient(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, CASE_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void importEqualsOneBulkRequest(int seed) throws IOException {
    RandomGenerator random = new Random(new SplittableRandom(seed).nextLong());
    String mappings = generateMappings(random);
    List<String> pool = chooseElement(random, VALUE_POOLS);
    List<Row> rows =
        IntStream.range(0, random.nextInt(2, 7))
            .mapToObj(id -> new Row(id, chooseElement(random, pool)))
            .toList();
    boolean isCsv = random.nextBoolean();
    int rowsPerFile = random.nextBoolean() ? rows.size() : Math.ceilDiv(rows.size(), 2);

    // The cells of a CSV column with text are strings, unless its field is a number in any case.
    boolean quotesValues = isCsv && rows.stream().anyMatch(row -> row.value().equals(TEXT));
    List<Row> textFirst =
        rows.stream().sorted(Comparator.comparing(row -> !row.value().equals(TEXT))).toList();
    boolean storesAllRows =
        tryLoadReference(mappings, rows, quotesValues)
            || tryLoadReference(mappings, textFirst, quotesValues)
            || tryLoadReference(mappings, rows, /* quotesValues= */ false);
    if (quotesValues
        && fetchProperties("reference").at("/v/type").asString("").matches(STRING_TYPE_PATTERN)) {
      storesAllRows = tryLoadReference(mappings, rows, /* quotesValues= */ true);
      // A first file without text would have numbers, and so select another template.
      rowsPerFile = storesAllRows ? rowsPerFile : rows.size();
    }
    replaceIndex("imported", mappings);
    StringWriter output = new StringWriter();
    int exitCode = importRows(Lists.partition(rows, rowsPerFile), isCsv, output);

    String description =
        "%s, %s, isCsv %s, rowsPerFile %d: %s"
            .formatted(mappings, rows, isCsv, rowsPerFile, output);
    assertThat(describeIndex("imported", pool))
        .as(description)
        .isEqualTo(describeIndex("reference", pool));
    assertThat(exitCode).as(description).isEqualTo(storesAllRows ? 0 : 1);
  }

  private static String generateMappings(RandomGenerator random) {
    List<String> templates = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      templates.add(
          "{'t%d':{%s,'mapping':%s}}"
              .formatted(
                  i,
                  chooseElement(random, CONDITIONS),
                  generateField(random, random.nextInt(4) == 0)));
    }
    String explicitField = random.nextInt(6) == 0 ? ",'v':" + generateField(random, false) : "";
    return "{'dynamic_templates':%s,'properties':{'all':{'type':'text'}%s}}"
        .formatted(templates, explicitField);
  }

  private static String generateField(RandomGenerator random, boolean hasDynamicType) {
    String type = hasDynamicType ? "{dynamic_type}" : chooseElement(random, TYPES);
    String parameters = chooseElement(random, PARAMETERS);
    // The CSV cells of a string field are strings, and so would give the unmapped [copy] that type.
    return "{'type':'%s'%s}"
        .formatted(
            type,
            type.matches(STRING_TYPE_PATTERN) ? parameters.replace("'copy'", "'all'") : parameters);
  }

  private static <T> T chooseElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns whether the request stored every row. */
  private static boolean tryLoadReference(String mappings, List<Row> rows, boolean quotesValues) {
    replaceIndex("reference", mappings);
    String body =
        rows.stream()
            .map(
                row ->
                    "{\"index\":{\"_id\":\"" + row.id() + "\"}}\n" + formatJson(row, quotesValues))
            .collect(joining());
    return !client.post("/reference/_bulk", body).requireSuccess().get("errors").asBoolean();
  }

  private int importRows(List<List<Row>> files, boolean isCsv, StringWriter output)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("import", "--url", client.baseUrl(), "--index=imported", "--id-field=id"));
    for (List<Row> rows : files) {
      String content =
          rows.stream()
              .map(row -> isCsv ? row.id() + "," + row.value() + "\n" : formatJson(row, false))
              .collect(joining("", isCsv ? "id,v\n" : "", ""));
      Path file = directory.resolve(rows.getFirst().id() + (isCsv ? ".csv" : ".jsonl"));
      arguments.add(Files.writeString(file, content).toString());
    }
    return KavraCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments.toArray(String[]::new));
  }

  private static String formatJson(Row row, boolean quotesValues) {
    String quote = quotesValues || row.value().equals(TEXT) ? "\"" : "";
    return "{\"id\":\"" + row.id() + "\",\"v\":" + quote + row.value() + quote + "}\n";
  }

  private static void replaceIndex(String name, String mappings) {
    client.delete("/" + name + "?ignore_unavailable=true").requireSuccess();
    client.put("/" + name, "{\"mappings\":" + mappings.replace('\'', '"') + "}").requireSuccess();
  }

  private static JsonNode fetchProperties(String name) {
    return client
        .get("/" + name + "/_mapping")
        .requireSuccess()
        .get(name)
        .at("/mappings/properties");
  }

  /** Returns the mapped fields, and the ids that match each of {@code values} in each field. */
  private static Map<String, Object> describeIndex(String name, List<String> values) {
    Map<String, Object> description = new TreeMap<>();
    JsonNode properties = fetchProperties(name);
    description.put("properties", properties);
    for (String field : List.of("v", "v.raw", "v.keyword", "all", "copy")) {
      if (properties.at("/" + field.replace(".", "/fields/")).isMissingNode()) {
        continue;
      }
      for (String value : Stream.concat(values.stream(), Stream.of("9.0")).toList()) {
        String body =
            "{\"query\":{\"match\":{\"%s\":{\"query\":\"%s\",\"lenient\":true}}}}"
                .formatted(field, value);
        JsonNode hits = client.post("/" + name + "/_search", body).requireSuccess().get("hits");
        description.put(
            field + ":" + value, hits.findValuesAsString("_id").stream().sorted().toList());
      }
    }
    return description;
  }
}
