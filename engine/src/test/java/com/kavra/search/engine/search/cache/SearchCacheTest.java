package com.kavra.search.engine.search.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SearchCacheTest {
  private record Key(CacheKey.Kind kind) implements CacheKey<LeafValue> {
    @Override
    public long getMemoryBytes() {
      return 0;
    }

    @Override
    public CacheKey.Kind getKind() {
      return kind;
    }
  }

  @ParameterizedTest
  @CsvSource({"FIELD_DATA, 1900000, true", "FIELD_DATA, 2100000, false", "PHRASE, 600000, false"})
  void onlyFieldDataMayFillItsPool(CacheKey.Kind kind, long valueBytes, boolean expectsCaching) {
    SearchCache cache = new SearchCache(3_000_000);
    Key key = new Key(kind);

    cache.getPool(key).put(_ -> {}, key, () -> valueBytes);

    assertThat(cache.getStatistics().usedBytes() > 0).isEqualTo(expectsCaching);
  }
}
