package com.kavra.search.cluster.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.move.StageMessage.Progress;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.AsyncSemaphore;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CopyRoutesTest {
  private static final NodeId SOURCE = new NodeId(1);
  private static final List<NodeId> REPLICAS = List.of(new NodeId(2), new NodeId(3), new NodeId(4));
  private static final Progress READY = new Progress(StageMessage.State.READY, 10, 10);

  private final AsyncSemaphore uploads = new AsyncSemaphore(1);

  @Test
  void sourceSendsOneExportAtATimeToTheFirstOfAChain() {
    CopyRoutes first = createRoutes();
    CopyRoutes second = createRoutes();
    assertThat(REPLICAS).allMatch(first::mayDownload).noneMatch(second::mayDownload);
    assertThat(REPLICAS.stream().map(replica -> first.findRelay(replica, REPLICAS)))
        .containsExactly(null, REPLICAS.get(0), REPLICAS.get(1));

    first.recordProgress(REPLICAS, List.of(READY, Progress.WAITING, Progress.WAITING));

    assertThat(REPLICAS).allMatch(second::mayDownload);
  }

  @Test
  void failingReplicasBlockNeitherTheirExportNorTheNext() {
    CopyRoutes first = createRoutes();
    CopyRoutes second = createRoutes();

    first.recordProgress(REPLICAS, List.of(Progress.FAILING, Progress.WAITING, Progress.WAITING));
    assertThat(REPLICAS).allMatch(first::mayDownload).noneMatch(second::mayDownload);

    first.recordProgress(REPLICAS, Collections.nCopies(3, Progress.FAILING));
    assertThat(REPLICAS).allMatch(first::mayDownload).allMatch(second::mayDownload);
  }

  private CopyRoutes createRoutes() {
    CopyRoutes routes = new CopyRoutes(SOURCE, /* rotation= */ 0);
    routes.requestUpload(uploads);
    return routes;
  }
}
