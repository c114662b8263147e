package com.kavra.search.cluster.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.SearchClass;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class QueryRequestTest {
  @Test
  void replayOfALocalRequestRetainsNoCompiledSearch() {
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    ParsedSearch search = ParsedSearch.parse("{}".getBytes(UTF_8));
    CompiledSearch compiled =
        CompiledSearch.compile(search.request(), index.id(), index.schema(), 0);
    QueryRequest request =
        new QueryRequest(
            search.json(),
            0,
            FallbackFields.NONE,
            new long[0],
            SearchClass.SIMPLE,
            /* costClass= */ 0,
            QueryLimits.NONE,
            0,
            compiled,
            () -> Optional.of(CompactSearch.encodeSearch(compiled)));

    QueryRequest replay = request.toLowPriorityReplay(Duration.ZERO);

    assertThat(replay.compiled()).isNull();
    assertThat(replay.compactSearch().get()).isEmpty();
  }
}
