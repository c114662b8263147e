package com.kavra.search.cluster.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.move.StageMessage.Progress;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.AsyncSemaphore;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CopyRoutesTest {
  private static final NodeId SOURCE = new NodeId(1);
  private static final List<NodeId> REPLICAS = List.of(new NodeId(2), new NodeId(3), new NodeId(4));
  private static final Progress READY = new Progress(StageMessage.State.READY, 10, 10);

  private final AsyncSemaphore uploads = new AsyncSemaphore(1);

  @Test
  void sourceSendsOneExportAtATimeToOneReplica() {
    CopyRoutes first = createRoutes();
    CopyRoutes second = createRoutes();
    assertThat(listOrigins(first)).containsExactly(SOURCE, null, null);
    assertThat(listOrigins(second)).containsOnlyNulls();

    first.recordProgress(REPLICAS.getFirst(), READY, REPLICAS);

    assertThat(listOrigins(first)).containsOnly(REPLICAS.getFirst());
    assertThat(listOrigins(second)).containsExactly(SOURCE, null, null);
  }

  @Test
  void failingReplicasBlockNeitherTheirExportNorTheNext() {
    CopyRoutes first = createRoutes();
    CopyRoutes second = createRoutes();

    first.recordProgress(REPLICAS.getFirst(), Progress.FAILING, REPLICAS);
    assertThat(listOrigins(first)).containsExactly(SOURCE, SOURCE, null);

    REPLICAS.forEach(replica -> first.recordProgress(replica, Progress.FAILING, REPLICAS));
    assertThat(listOrigins(first)).containsOnly(SOURCE);
    assertThat(listOrigins(second)).containsExactly(SOURCE, null, null);
  }

  private CopyRoutes createRoutes() {
    CopyRoutes routes = new CopyRoutes(SOURCE, /* rotation= */ 0);
    routes.requestUpload(uploads);
    return routes;
  }

  private static List<NodeId> listOrigins(CopyRoutes routes) {
    return REPLICAS.stream().map(replica -> routes.findOrigin(replica, REPLICAS)).toList();
  }
}
