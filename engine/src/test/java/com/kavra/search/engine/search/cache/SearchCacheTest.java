package com.kavra.search.engine.search.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.CacheScope;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({
    "3000000, 2900000, true",
    "3000000, 3100000, false",
    "12000000, 8900000, true",
    "12000000, 9100000, false"
  })
  void builtValueMayUseFreeHeap(long limitBytes, long valueBytes, boolean expectsCaching) {
    SearchCache cache = new SearchCache(3_000_000);
    Key key = new Key(CacheKey.Kind.FIELD_DATA);
    cache.limitCapacity(limitBytes);

    cache.getPool(key).put(_ -> {}, key, () -> valueBytes, /* isBuilt= */ true);

    assertThat(cache.getUsedBytes() > 0).isEqualTo(expectsCaching);
  }

  @Test
  void extensionsLeaveRoomForTheValuesOfNewSegments() {
    SearchCache cache = new SearchCache(3_000_000);
    Key key = new Key(CacheKey.Kind.FIELD_DATA);
    CacheScope scope = _ -> {};
    for (long bytes = 0; cache.hasRoomToExtendBuiltValue(20_000); bytes += 20_000) {
      long valueBytes = bytes + 20_000;
      cache.getPool(key).put(scope, key, () -> valueBytes, /* isBuilt= */ true);
    }

    assertThat(cache.getUsedBytes()).isGreaterThan(1_500_000);
    assertThat(cache.hasRoomForBuiltValue(200_000)).isTrue();
  }

  @Test
  void lowerLimitEvictsOrdinaryValuesBeforeBuiltOnes() {
    SearchCache cache = new SearchCache(3_000_000);
    Key builtKey = new Key(CacheKey.Kind.FIELD_DATA);
    Key phraseKey = new Key(CacheKey.Kind.PHRASE);
    cache.getPool(builtKey).put(_ -> {}, builtKey, () -> 999_680, /* isBuilt= */ true);
    cache.getPool(phraseKey).put(_ -> {}, phraseKey, () -> 199_680);
    assertThat(cache.getUsedBytes()).isEqualTo(1_200_000);

    cache.limitCapacity(1_100_000);
    assertThat(cache.getUsedBytes()).isEqualTo(1_000_000);

    cache.limitCapacity(-1);
    cache.getPool(phraseKey).put(_ -> {}, phraseKey, () -> 1);
    assertThat(cache.getUsedBytes()).isZero();
  }
}
