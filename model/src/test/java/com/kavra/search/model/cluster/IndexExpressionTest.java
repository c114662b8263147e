package com.kavra.search.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The aliases whose names start with {@code shop} have their own name as a filter. */
final class IndexExpressionTest {
  private static final IndexNameResolver RESOLVER =
      new IndexNameResolver(
          List.of(
              createIndex(1, "both", "shop-a", "shop-b", "test"),
              createIndex(2, "both"),
              createIndex(3)));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          shop-a,-test*            | b1:shop-a
          shop-a,-shop*            | b1:shop-a
          shop-a,-b*               | b1:shop-a
          shop-a,x*,-test*         | ''
          shop-a,b1*,b3*,-b1       | b1:shop-a b3:null
          shop*,-shop-b            | b1:shop-a
          shop*,-b1                | ''
          both,b1*,b3*,-b1         | b1:null b2:null b3:null
          b1,b2*,-both             | ''
          b1,b2*,-b1               | b2:null
          b2,                      | b2:null
          """)
  void selectsIndicesAndFilters(String expression, String expected) {
    assertThat(
            RESOLVER.resolveExpression(expression).stream()
                .map(index -> index.name() + ":" + findFilter(expression, index))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expected);
  }

  @Test
  void noExpressionOfFilteredAliasesAndExclusionsSelectsAWholeIndex() {
    List<String> terms =
        List.of(
            "shop-a", "shop-b", "shop*", "x*", "-shop-a", "-shop*", "-test", "-test*", "-b1", "-b*",
            "-*", "-_all");
    int selectedCount = 0;
    for (List<String> selectedTerms : Lists.cartesianProduct(Collections.nCopies(4, terms))) {
      String expression = String.join(",", selectedTerms);
      try {
        for (IndexMetadata index : RESOLVER.resolveExpression(expression)) {
          assertThat(findFilter(expression, index)).as(expression).contains("shop");
          selectedCount++;
        }
      } catch (KavraException e) {
        assertThat(e).as(expression).hasMessageStartingWith("no such index [-");
      }
    }
    assertThat(selectedCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<b-{now/d}>", "b1,<b-{now/d}*>", "b*,-<b-{now/d}>"})
  void dateMathIsRefused(String expression) {
    assertThatThrownBy(() -> RESOLVER.resolveExpression(expression))
        .hasMessageContaining("date math in an index name is not supported");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",", ",b1", "b1,,b2"})
  void emptyNameBeforeTheEndIsUnknown(String expression) {
    assertThatThrownBy(() -> RESOLVER.resolveExpression(expression)).hasMessage("no such index []");
  }

  private static String findFilter(String expression, IndexMetadata index) {
    return IndexNameResolver.findAliasFilter(expression, index, IndexScope.ALL);
  }

  private static IndexMetadata createIndex(int number, String... aliases) {
    return IndexMetadata.create(
            new IndexId(number), "b" + number, 0, IndexSettings.DEFAULTS, Mapping.EMPTY)
        .withAliasOptions(
            Maps.toMap(
                List.of(aliases).stream().filter(alias -> alias.startsWith("shop")).toList(),
                alias -> new AliasOptions(alias, null)))
        .asOpen(List.of(aliases));
  }
}
