package com.kavra.search.cluster.search.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.search.ParsedSearch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON arguments use single quotes. */
final class MappingExtensionCheckTest {
  private static final String ADDED_FIELDS =
      "{'properties':{'color':{'type':'keyword'},'brand':{'type':'keyword','fields':{'words':{'type':'text'}}},'seller':{'properties':{'age':{'type':'long'}}}}}";

  private final Mapping mapping =
      inferFields(
          parseMapping(
              "{'properties':{'title':{'type':'text'},'brand':{'type':'keyword'},'seller':{'properties':{'name':{'type':'keyword'}}}}}"),
          "{\"price\":1}");
  private final IndexMetadata published =
      IndexMetadata.create(new IndexId(1), "products", 0, IndexSettings.DEFAULTS, mapping)
          .asOpen(List.of("live"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {} | true
          {'query':{'bool':{'must':{'match':{'title':'red'}},'filter':{'range':{'price':{'gt':1}}}}}} | true
          {'query':{'multi_match':{'query':'red','fields':['title^2','seller.name']}}} | true
          {'sort':['price','_score'],'aggs':{'a':{'terms':{'field':'seller.name'}}}} | true
          {'query':{'term':{'color':'red'}}} | false
          {'query':{'term':{'color.':'red'}}} | false
          {'query':{'term':{'brand':'red'}}} | false
          {'query':{'bool':{'must_not':{'constant_score':{'filter':{'exists':{'field':'color'}}}}}}} | false
          {'query':{'dis_max':{'queries':[{'match':{'color':'red'}}]}}} | false
          {'query':{'exists':{'field':'seller'}}} | false
          {'query':{'exists':{'field':'c*'}}} | false
          {'query':{'multi_match':{'query':'red'}}} | false
          {'query':{'query_string':{'query':'color:red','fields':['title']}}} | false
          {'post_filter':{'term':{'color':'red'}}} | false
          {'sort':[{'color':{'unmapped_type':'keyword'}}]} | false
          {'aggs':{'a':{'terms':{'field':'price'},'aggs':{'b':{'terms':{'field':'color'}}}}}} | false
          {'aggs':{'a':{'filter':{'term':{'color':'red'}}}}} | false
          {'highlight':{'fields':{'*':{}}}} | false
          {'docvalue_fields':['*']} | false
          {'collapse':{'field':'color'}} | false
          {'rescore':{'query':{'rescore_query':{'term':{'color':'red'}}}}} | false
          """)
  void searchIsUnaffectedOnlyIfItNamesPublishedFields(String search, boolean expected) {
    assertThat(isUnaffected(search, mergeMapping(ADDED_FIELDS))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'properties':{'offers':{'type':'nested'}}}",
        "{'properties':{'title':{'type':'text','search_analyzer':'whitespace'}}}",
        "{'dynamic':'strict'}"
      })
  void otherMappingChangeAffectsEverySearch(String update) {
    assertThat(isUnaffected("{}", mergeMapping(update))).isFalse();
  }

  @Test
  void wideningAffectsEverySearch() {
    Mapping widened = inferFields(mapping, "{\"price\":1.5}");
    IndexMetadata next =
        published.createSuccessor(published.settings(), widened, published.aliases());

    assertThat(isUnaffected("{}", next)).isFalse();
  }

  @Test
  void changeOfNamesOrVersionAffectsEverySearch() {
    IndexMetadata next = mergeMapping(ADDED_FIELDS);
    IndexMetadata other =
        IndexMetadata.create(new IndexId(2), "other", 0, IndexSettings.DEFAULTS, mapping);

    assertThat(isUnaffected("{}", next.asOpen(List.of()))).isFalse();
    assertThat(isUnaffected("{}", next.withPredecessorCount(1))).isFalse();
    assertThat(isUnaffected("{}", next.withFeatureVersion(FeatureVersion.V4))).isFalse();
    assertThat(isUnaffected("{}", next, other.asOpen(List.of("live")))).isFalse();
  }

  private boolean isUnaffected(String search, IndexMetadata... updatedIndices) {
    return MappingExtensionCheck.isSearchUnaffected(
        ParsedSearch.parse(search.replace('\'', '"').getBytes(UTF_8)).request(),
        published,
        new SchemaChange(1, List.of(updatedIndices), List.of()));
  }

  private IndexMetadata mergeMapping(String update) {
    return published.createSuccessor(
        published.settings(),
        mapping.merge(parseMapping(update), /* fieldLimit= */ 100),
        published.aliases());
  }

  private static Mapping inferFields(Mapping base, String document) {
    return new InferenceContext(100).extendMapping(base, document.getBytes(UTF_8));
  }

  private static Mapping parseMapping(String json) {
    return MappingParser.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
  }
}
