package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.SearchFixture.Response;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.LongWidening;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A search under the published schema has the same result once the engine has the next one. */
final class PendingSchemaSearchTest {
  private static final List<String> FIELDS = List.of("dense", "sparse", "array");
  private static final List<String> SEARCHES =
      List.of(
          "'query':{'range':{'FIELD':{'gte':-20,'lt':35}}}",
          "'query':{'terms':{'FIELD':[0,7,-3,9007199254740992]}}",
          "'query':{'exists':{'field':'FIELD'}}",
          "'sort':[{'FIELD':'desc'}]",
          "'sort':[{'FIELD':'asc'}],'search_after':[5],'query':{'match':{'title':'red'}}",
          "'query':{'function_score':{'field_value_factor':{'field':'FIELD','modifier':'square','missing':1}}}",
          "'aggs':{'a':{'terms':{'field':'FIELD'}},'b':{'stats':{'field':'FIELD'}}}",
          "'aggs':{'a':{'range':{'field':'FIELD','ranges':[{'to':0},{'from':0,'to':40}]}}}",
          "'query':{'nested':{'path':'offers','query':{'range':{'offers.price':{'gt':10}}}}}",
          "'sort':[{'offers.price':{'order':'desc','nested':{'path':'offers'}}}]",
          "'query':{'multi_match':{'query':'red','fields':['*'],'lenient':true}}");

  @ParameterizedTest
  @ValueSource(ints = {40, 3_000})
  void resultIsUnchangedByAWideningAndANewField(int documentCount, @TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"title\":{\"type\":\"text\"},\"offers\":{\"type\":\"nested\"}}",
            "{}",
            1_024,
            2)) {
      IndexSchema published =
          extendSchema(
              fixture.getSchema(), "{'dense':1,'sparse':1,'array':1,'offers':{'price':1}}");
      IndexSchema next =
          extendSchema(
              published,
              "{'dense':0.5,'sparse':0.5,'array':0.5,'offers':{'price':0.5},'color':'red'}");
      assertThat(LongWidening.listWidenedOrdinals(next.mapping())).hasSize(4);
      fixture.setPendingSchema(published, published);
      SplittableRandom random = new SplittableRandom(documentCount);
      fixture.addDocuments(
          IntStream.range(0, documentCount)
              .mapToObj(number -> drawDocument(random, number))
              .toArray(String[]::new));
      fixture.updateDocument(1, "{\"dense\":9007199254740992}");
      List<List<?>> expected = runSearches(fixture);

      // Fills the caches and builds the column indexes with doubles.
      fixture.setPendingSchema(next, next);
      runSearches(fixture);
      List<List<?>> expectedOfNext = runSearches(fixture);
      fixture.setPendingSchema(published, next);

      assertThat(runSearches(fixture)).containsExactlyElementsOf(expected);
      fixture.setPendingSchema(next, next);
      assertThat(runSearches(fixture)).containsExactlyElementsOf(expectedOfNext);
    }
  }

  /** A coordinator that skips the confirmation may read documents that have the new fields. */
  @Test
  void searchOfPublishedFieldsHasTheSameResultUnderAnExtendedMapping(@TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"title\":{\"type\":\"text\"},\"offers\":{\"type\":\"nested\"}}",
            "{}",
            1_024,
            2)) {
      IndexSchema published =
          extendSchema(
              fixture.getSchema(), "{'dense':1,'sparse':1,'array':1,'offers':{'price':1}}");
      IndexSchema next = extendSchema(published, "{'color':'green','size':{'width':1}}");
      fixture.setPendingSchema(next, next);
      SplittableRandom random = new SplittableRandom(1);
      fixture.addDocuments(
          IntStream.range(0, 3_000)
              .mapToObj(
                  number ->
                      "{\"color\":\"green\",\"size\":{\"width\":%d},%s"
                          .formatted(number, drawDocument(random, number).substring(1)))
              .toArray(String[]::new));
      List<List<?>> expected = runSearches(fixture);

      fixture.setPendingSchema(published, next);

      assertThat(runSearches(fixture)).containsExactlyElementsOf(expected);
    }
  }

  /** One engine stays at the published version, and the other stores half under the next. */
  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void resultIsUnchangedByAFinalization(FeatureVersion version, @TempDir Path directory)
      throws IOException {
    List<List<List<?>>> results = new ArrayList<>();
    for (FeatureVersion nextVersion : List.of(version, FeatureVersion.V5)) {
      try (SearchFixture fixture =
          new SearchFixture(
              directory.resolve(nextVersion.name()),
              "{\"title\":{\"type\":\"text\"},\"offers\":{\"type\":\"nested\"}}",
              "{}",
              1_024,
              2)) {
        IndexSchema published =
            extendSchema(
                    fixture.getSchema(), "{'dense':1,'sparse':1,'array':1,'offers':{'price':1}}")
                .withFeatureVersion(version);
        IndexSchema next = extendSchema(published, "{}").withFeatureVersion(nextVersion);
        assertThat(next.isReadableSuccessorOf(published)).isTrue();
        assertThat(next.isEquivalentSuccessorOf(published)).isEqualTo(nextVersion == version);
        SplittableRandom random = new SplittableRandom(1);
        String[] documents =
            IntStream.range(0, 3_000)
                .mapToObj(number -> drawDocument(random, number))
                .toArray(String[]::new);
        fixture.setPendingSchema(published, published);
        fixture.addDocuments(Arrays.copyOfRange(documents, 0, 1_500));
        fixture.setPendingSchema(next, next);
        fixture.addDocuments(Arrays.copyOfRange(documents, 1_500, 3_000));
        runSearches(fixture);

        fixture.setPendingSchema(published, next);
        results.add(runSearches(fixture));
      }
    }

    assertThat(results.getLast()).containsExactlyElementsOf(results.getFirst());
  }

  private static List<List<?>> runSearches(SearchFixture fixture) {
    List<List<?>> results = new ArrayList<>();
    for (String field : FIELDS) {
      for (String search : SEARCHES) {
        String json = "{" + search.replace("FIELD", field).replace('\'', '"') + "}";
        Response response = fixture.search(json);
        results.add(
            List.of(
                json,
                response.listIds(),
                response.hits().stream()
                    .map(hit -> List.of(hit.score(), hit.sortValues()))
                    .toList(),
                response.totalHits(),
                response.aggregations()));
      }
    }
    return results;
  }

  private static String drawDocument(SplittableRandom random, int number) {
    return "{'title':'%s','dense':%d,%s'array':[%d,%d],'offers':[{'price':%d},{'price':[%d,3]}]}"
        .formatted(
            random.nextBoolean() ? "red sofa" : "blue sofa",
            random.nextInt(-100, 100),
            number % 37 == 0 ? "'sparse':" + random.nextInt(-50, 50) + "," : "",
            random.nextInt(-100, 100),
            random.nextInt(-100, 100),
            random.nextInt(-100, 20),
            random.nextInt(-100, 1_000))
        .replace('\'', '"');
  }

  private static IndexSchema extendSchema(IndexSchema schema, String document) {
    return new IndexSchema(
        schema.epoch() + 1,
        new InferenceContext(100)
            .extendMapping(schema.mapping(), document.replace('\'', '"').getBytes(UTF_8)),
        schema.analysis());
  }
}
