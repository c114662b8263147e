package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangedSourceKeysTest {
  private final Mapping published =
      parseProperties(
          "{'stock':{'type':'long'},'title':{'type':'keyword','copy_to':'all.words'},'seller':{'properties':{'name':{'type':'keyword'}}}}");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'color':{'type':'keyword'}} | ctx._source.stock-- | false
          {'color':{'type':'keyword'}} | ctx._source.seller.name = params.name | false
          {'color':{'type':'keyword'}} | ctx._source.color = 'red' | true
          {'color':{'type':'keyword'}} | ctx._source['color'] = 'red' | true
          {'color':{'type':'keyword'}} | ctx._source[params.key] = 'red' | true
          {'color':{'type':'keyword'}} | ctx._source[params.other] = 1 | false
          {'color':{'type':'keyword'}} | String key = params['other']; ctx._source[key]++ | false
          {'color':{'type':'keyword'}} | def key = 'stock'; ctx._source[key] = 1 | false
          {'color':{'type':'keyword'}} | def key = 'color'; ctx._source[key] = 1 | true
          {'color':{'type':'keyword'}} | def key = 'stock'; key = 'color'; ctx._source[key] = 1 | true
          {'color':{'type':'keyword'}} | params.other = 'color'; ctx._source[params.other] = 1 | true
          {'color':{'type':'keyword'}} | ctx._source.putAll(params) | true
          {'color':{'type':'keyword'}} | ctx._source = params | true
          {'color':{'type':'keyword'}} | def source = ctx._source; source.color = 'red' | true
          {'seller':{'properties':{'age':{'type':'long'}}}} | ctx._source.seller = params | true
          {'seller':{'properties':{'age':{'type':'long'}}}} | ctx._source['seller.age'] = 1 | true
          {'stock':{'type':'long','fields':{'text':{'type':'keyword'}}}} | ctx._source.stock-- | true
          {'all':{'properties':{'words':{'type':'text'}}}} | ctx._source.title = 'a' | true
          {'all':{'properties':{'words':{'type':'text'}}}} | ctx._source.stock-- | false
          {'offers':{'type':'nested'}} | ctx._source.offers = params.offers | true
          {'offers':{'type':'nested'}} | ctx._source.stock-- | false
          {} | ctx._source.putAll(params) | false
          """)
  void scriptWaitsOnlyIfItMayStoreAChangedField(
      String addedProperties, String script, boolean expectedToWait) {
    Mapping pending = published.merge(parseProperties(addedProperties), /* fieldLimit= */ 100);

    assertThat(mustWait(published, pending, script, /* isScriptedUpsert= */ false))
        .isEqualTo(expectedToWait);
  }

  @Test
  void scriptOfAWidenedFieldAndAScriptedUpsertWait() {
    Mapping narrow = extendMapping(published, "{\"price\":1}");
    Mapping widened = extendMapping(narrow, "{\"price\":1.5}");

    assertThat(mustWait(narrow, widened, "ctx._source.price += 0.5", false)).isTrue();
    assertThat(mustWait(narrow, widened, "ctx._source.stock--", false)).isFalse();
    assertThat(mustWait(narrow, widened, "ctx._source.stock--", true)).isTrue();
  }

  private static boolean mustWait(
      Mapping published, Mapping pending, String script, boolean isScriptedUpsert) {
    return ChangedSourceKeys.compute(published, pending)
        .mayBeSetByScript(
            new WriteAction.ScriptedUpdate(
                UpdateScript.compileSource(script),
                ScriptRequest.create(script, Map.of("key", "color", "other", "stock"))
                    .encodedParams(),
                "{}".getBytes(UTF_8),
                isScriptedUpsert,
                /* returnsSource= */ false));
  }

  private static Mapping extendMapping(Mapping base, String json) {
    return new InferenceContext(100).extendMapping(base, json.getBytes(UTF_8));
  }

  private static Mapping parseProperties(String json) {
    return MappingParser.parse(
        Json.MAPPER.readTree("{\"properties\":%s}".formatted(json.replace('\'', '"'))));
  }
}
