package com.kavra.search.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.cluster.AppliedRequest;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RequestIdTest {
  @Test
  void requestWhoseRecordMayHaveBeenDroppedIsRefused() {
    ClusterMap map = ClusterMap.EMPTY;
    List<RequestId> ids = new ArrayList<>();
    for (int i = 0; i <= AppliedRequest.MAX_RETAINED_COUNT; i++) {
      ids.add(new RequestId(i, map.getNextOperationId()));
      map = map.applyChanges(ids.getLast().appendRecord(map, List.of()));
    }
    ClusterMap restored =
        ClusterMap.EMPTY.apply(MapUpdate.CODEC.decode(MapUpdate.CODEC.encode(map.toUpdate())));

    assertThatThrownBy(() -> ids.getFirst().findRecord(restored))
        .hasMessageContaining("older than the last 4000 changes");
    assertThat(ids.get(1).findRecord(restored)).isEqualTo(new AppliedRequest(1, 2, null));
    assertThat(new RequestId(-1, restored.getNextOperationId()).findRecord(restored)).isNull();
  }
}
