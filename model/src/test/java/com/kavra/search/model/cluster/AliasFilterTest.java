package com.kavra.search.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AliasFilterTest {
  private static final List<String> ALIASES = List.of("s1", "s2", "s3", "s4", "s5");
  private static final IndexMetadata INDEX =
      IndexMetadata.create(new IndexId(1), "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY)
          .withAliasOptions(
              Maps.toMap(ALIASES, alias -> new AliasOptions(alias.repeat(30_000), null)))
          .asOpen(ALIASES);

  /** A selected index without a selected name would be searched without a filter. */
  @ParameterizedTest
  @ValueSource(strings = {"s1*,-s1", "s*,-s1,-s2,-s3,-s4,-s5", "l*,-s1", "*,-s1", "s*,-s1*"})
  void indexWithoutSelectedNamesIsExcluded(String expression) {
    assertThat(new IndexNameResolver(List.of(INDEX)).resolveExpression(expression)).isEmpty();
  }

  @Test
  void unionPastTheLimitIsRefused() {
    assertThat(IndexNameResolver.findAliasFilter("s*,-s1", INDEX, IndexScope.ALL))
        .contains("s2")
        .doesNotContain("s1");
    assertThat(IndexNameResolver.findAliasFilter("s*,listings", INDEX, IndexScope.ALL)).isNull();
    assertThatThrownBy(() -> IndexNameResolver.findAliasFilter("s*", INDEX, IndexScope.ALL))
        .hasMessageContaining("at most 262144 characters in total, got 300000");
  }
}
