package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code fields} object and the scores of named queries. */
final class HitFieldsTest {
  private static final String PROPERTIES =
      "{'title':{'type':'text','fields':{'raw':{'type':'keyword','ignore_above':8}}},'tag':{'type':'keyword'},'tags':{'type':'keyword'},'stock':{'type':'long'},'weight':{'type':'float'},'price':{'type':'scaled_float','scaling_factor':100},'sold':{'type':'date'},'used':{'type':'boolean'},'shop':{'type':'geo_point'},'parts':{'type':'nested','properties':{'size':{'type':'integer'}}}}";

  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new SearchFixture(directory, quote(PROPERTIES), "{}", 64, 2);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'fields':['title*','tags','stock','weight'] | {'title':['Oak','Oak table lamp'],'title.raw':['Oak'],'tags':['b','a','b'],'stock':[7,3],'weight':[0.1]}
      'fields':['sold',{'field':'sold','format':'yyyy'},'absent','parts.*'] | {'sold':['2020'],'parts.size':[5,4]}
      'fields':['shop','price','used'] | {'shop':[{'type':'Point','coordinates':[4.9,52.3]}],'price':[1.24],'used':[true]}
      'fields':'stock','docvalue_fields':['stock','tags'] | {'stock':[7,3],'tags':['a','b']}
      'script_fields':{'a':{'script':{'source':'doc.stock.value * params.n','params':{'n':2}}},'b':{'script':'doc.tags'}} | {'a':[6],'b':['a','b']}
      'script_fields':{'a':{'script':'doc.sold.value'},'b':{'script':'null'},'c':{'script':'doc.tag.value','ignore_failure':true}} | {'a':['2020-01-02T00:00:00.000Z'],'b':[null]}
      'script_fields':{'a':{'script':'params._source.parts'},'b':{'script':'params._source.price'}} | {'a':[{'size':5},{'size':4}],'b':[1.236]}
      """)
  void hitShowsItsFields(String options, String expected) {
    addExample();

    assertThat(listFields("{" + options + "}")).containsExactly(quote(expected));
  }

  @Test
  void innerHitsShowTheirOwnValues() {
    addExample();

    FetchedDocument hit =
        fixture
            .search(
                quote(
                    "{'query':{'nested':{'path':'parts','query':{'term':{'parts.size':4}},'inner_hits':{'fields':['*'],'script_fields':{'a':{'script':'doc[\\'parts.size\\'].value + params._source.size'}}}}}}"))
            .documents()
            .getFirst();

    FetchedDocument element = hit.nested().innerHits().getFirst().documents().getFirst();
    assertThat(new String(element.fields(), UTF_8)).isEqualTo(quote("{'a':[8],'parts.size':[4]}"));
    assertThat(element.source()).isNull();
  }

  @Test
  void failingScriptFailsTheSearch() {
    addExample();

    assertThatThrownBy(() -> listFields("{'script_fields':{'a':{'script':'doc.tag.value'}}}"))
        .hasMessageContaining("tag");
  }

  @Test
  void namedQueriesHaveTheScoresThatTheyHaveAlone() {
    addExample();
    String match = "{'match':{'title':{'query':'lamp','_name':'text'}}}";

    FetchedDocument hit =
        fixture
            .search(
                quote(
                    "{'include_named_queries_score':true,'sort':'stock','query':{'bool':{'filter':%s,'should':[{'term':{'used':{'value':false,'_name':'new'}}},{'match_all':{'boost':3,'_name':'all'}}]}}}"
                        .formatted(match)))
            .documents()
            .getFirst();

    assertThat(hit.matchedQueries()).containsExactly("text", "all");
    assertThat(hit.queryScores())
        .containsExactly(
            fixture.search(quote("{'query':" + match + "}")).hits().getFirst().score(), 3f);
  }

  /**
   * {@link ColumnFeature} scores a rescore query, and the ordinary scorers the same query of a
   * search.
   */
  @ParameterizedTest
  @ValueSource(strings = {"stock", "weight", "price"})
  void columnFeatureHasTheScoresOfItsQuery(String field) {
    Random random = new Random(1);
    fixture.addDocuments(
        IntStream.range(0, 300)
            .mapToObj(
                id ->
                    quote(
                        "{'%s':%s}"
                            .formatted(
                                field,
                                id % 5 == 0
                                    ? null
                                    : id == 299
                                        ? "[9,4]"
                                        : random.nextLong(1L << random.nextInt(45)))))
            .toArray(String[]::new));
    for (String options :
        List.of(
            "'query':{'exists':{'field':'%s'}},'field_value_factor':{'field':'%<s'}",
            "'field_value_factor':{'field':'%s','missing':0.1}")) {
      String query = "{'function_score':{%s}}".formatted(options.formatted(field));

      List<RankedHit> rescored =
          fixture
              .search(
                  quote(
                      "{'size':300,'rescore':{'window_size':300,'query':{'query_weight':0,'rescore_query':%s}}}"
                          .formatted(query)))
              .hits();

      assertThat(rescored)
          .isEqualTo(
              fixture
                  .search(
                      quote(
                          "{'size':300,'query':{'bool':{'filter':{'match_all':{}},'should':%s}}}"
                              .formatted(query)))
                  .hits());
    }
  }

  /** Below feature version 6, doc values are derived from the source. */
  @Test
  void docValuesOfTheIndexEqualThoseOfTheSource() {
    Random random = new Random(1);
    Supplier<String> generator =
        () ->
            quote(
                "{'tag':%s,'tags':%s,'stock':%s,'weight':%s,'price':%s,'sold':%d,'used':%s,'shop':[%s,1]}"
                    .formatted(
                        random.nextInt(9) == 0 ? null : random.nextInt(5),
                        random.ints(random.nextInt(4), 0, 20).boxed().toList(),
                        random.longs(random.nextInt(3)).boxed().toList(),
                        random.nextGaussian(),
                        random.nextDouble(100),
                        random.nextLong(1L << 41),
                        random.nextBoolean(),
                        random.nextDouble(90)));
    fixture.addDocuments(Stream.generate(generator).limit(500).toArray(String[]::new));
    for (int i = 0; i < 200; i++) {
      fixture.updateDocument(
          random.nextInt(500),
          i % 3 == 0 ? generator.get() : quote("{'tag':'t%d','price':%<d}".formatted(i)));
    }
    String search = "{'size':500,'docvalue_fields':['ta*','s*','weight','price','used']}";

    List<String> actual = listFields(search);
    fixture.setSearchFeatureVersion(FeatureVersion.V5);

    assertThat(actual).hasSize(500).isEqualTo(listFields(search));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'fields':['tag']}",
        "{'script_fields':{'a':{'script':'1'}}}",
        "{'include_named_queries_score':true}",
        "{'collapse':{'field':'tag'},'rescore':{'query':{'rescore_query':{'match_all':{}}}}}"
      })
  void optionNeedsFeatureVersion6(String search) {
    fixture.setSearchFeatureVersion(FeatureVersion.V5);

    assertThatThrownBy(() -> listFields(search)).hasMessageContaining("feature version");
  }

  private void addExample() {
    fixture.addDocuments(
        quote(
            "{'title':['Oak','Oak table lamp'],'tags':['b','a','b'],'stock':['7',3],'weight':0.1,'price':1.236,'sold':'2020-01-02','used':'true','shop':'52.3,4.9','parts':[{'size':5},{'size':4}]}"));
  }

  private List<String> listFields(String search) {
    return fixture.search(quote(search)).documents().stream()
        .map(document -> new String(document.fields(), UTF_8))
        .toList();
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
