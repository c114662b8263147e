package com.kavra.search.model.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.search.ParsedSearch;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** An alias stores its filter with the wrappers, so every node must be able to decode them. */
final class AliasWrapperTest {
  private static final String QUERY = "{\"match_all\": {}}";

  @Test
  void whiteSpaceInAnyWrapperNeedsVersion5() {
    String filter = wrapQuery(QUERY, "\\n");
    for (int depth = 0; depth < 2; depth++) {
      AliasOptions options = new AliasOptions(filter, null);

      assertThatThrownBy(() -> options.checkSupportedBy(FeatureVersion.V4))
          .hasMessageContaining("white space in [query] of [wrapper]");
      assertThatCode(() -> options.checkSupportedBy(FeatureVersion.V5)).doesNotThrowAnyException();
      filter = wrapQuery(filter, "");
    }
  }

  @Test
  void wrapperWithoutWhiteSpaceIsSupportedByVersion4() {
    AliasOptions options = new AliasOptions(wrapQuery(QUERY, ""), null);

    assertThatCode(() -> options.checkSupportedBy(FeatureVersion.V4)).doesNotThrowAnyException();
  }

  @Test
  void searchWithWhiteSpaceInAWrapperNeedsNoVersion5() {
    byte[] json = "{\"query\": %s}".formatted(wrapQuery(QUERY, "\\n")).getBytes(UTF_8);

    assertThat(ParsedSearch.parse(json).request().version5Syntax()).isNull();
  }

  private static String wrapQuery(String query, String suffix) {
    return "{\"wrapper\": {\"query\": \"%s%s\"}}"
        .formatted(Base64.getEncoder().encodeToString(query.getBytes(UTF_8)), suffix);
  }
}
