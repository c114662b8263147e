package com.kavra.search.server.rest.common;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A change through a node whose map still has a deleted index. */
final class IndexSelectorTest {
  private static final ClusterMap LATEST_MAP =
      addIndex(ClusterMap.EMPTY, 1, "listings")
          .applyChanges(
              List.of(
                  new MapChange.PutIndex(
                      IndexMetadata.create(
                          new IndexId(3), "restoring", 0, IndexSettings.DEFAULTS, Mapping.EMPTY))));
  private static final ClusterMap STALE_MAP = addIndex(LATEST_MAP, 2, "deleted");

  private static final class StaleMapSource implements ClusterMapSource {
    @Override
    public ClusterMap getMap() {
      return STALE_MAP;
    }

    @Override
    public CompletableFuture<ClusterMap> refreshMap() {
      return completedFuture(STALE_MAP);
    }

    @Override
    public CompletableFuture<ClusterMap> confirmLatestMap() {
      return completedFuture(LATEST_MAP);
    }

    @Override
    public CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout) {
      return refreshMap();
    }

    @Override
    public void addListener(Consumer<ClusterMap> listener) {}
  }

  @Test
  void changeWithIgnoreUnavailableOmitsTheDeletedIndex() {
    assertThat(listChangedIndices(/* ignoreUnavailable= */ true)).containsExactly("listings");
  }

  @Test
  void changeFailsOnTheDeletedIndexByDefault() {
    assertThatThrownBy(() -> listChangedIndices(/* ignoreUnavailable= */ false))
        .hasMessageContaining("no such index [deleted]");
  }

  @Test
  void deletionWithIgnoreUnavailableKeepsTheNameOfAnUnopenedIndex() {
    List<String> expressions = new ArrayList<>();

    new IndexSelector("restoring,missing,listings", /* ignoreUnavailable= */ true)
        .applyDeletion(
            new StaleMapSource(),
            expression -> completedFuture(expression).thenAccept(expressions::add))
        .join();

    assertThat(expressions).containsExactly("restoring,listings");
  }

  private static List<String> listChangedIndices(boolean ignoreUnavailable) {
    List<IndexMetadata> changed = new ArrayList<>();
    new IndexSelector("listings,deleted", ignoreUnavailable)
        .applyChange(
            new StaleMapSource(),
            expression ->
                completedFuture(expression)
                    .thenApply(LATEST_MAP.getNameResolver()::resolveExpression)
                    .thenAccept(changed::addAll))
        .join();
    return changed.stream().map(IndexMetadata::name).toList();
  }

  private static ClusterMap addIndex(ClusterMap map, long id, String name) {
    IndexMetadata index =
        IndexMetadata.create(new IndexId(id), name, 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    return map.applyChanges(List.of(new MapChange.PutIndex(index.asOpen(List.of()))));
  }
}
