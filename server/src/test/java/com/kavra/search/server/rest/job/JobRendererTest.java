package com.kavra.search.server.rest.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobProgress;
import com.kavra.search.model.job.JobResult;
import com.kavra.search.model.job.JobState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JobRendererTest {
  @ParameterizedTest
  @CsvSource({
    ", by user request",
    "DIFFERING_COPIES, copies of a shard differ",
    "RECOVERY, a recovery"
  })
  void cancelledTaskReportsTheCauseOfItsFirstCancellation(
      @Nullable CancellationCause cause, String expectedText) {
    NodeId node = new NodeId(1);
    JobState state =
        new JobState(
            node,
            1,
            JobState.UNTHROTTLED,
            /* isCancelled= */ false,
            null,
            JobState.Cutover.NOT_STARTED,
            new JobProgress(0, JobCursor.START, Map.of(), null),
            new JobResult(0, List.of(), null));
    Job job =
        new Job(
            1, node, 0, "reindex", "", null, state.withCancellation(cause).withCancellation(null));

    assertThat(JobRenderer.renderTaskResult(job).at("/response/canceled").asString())
        .contains(expectedText);
  }
}
