package com.kavra.search.model.job;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a job ended.
 *
 * @param failures the writes that ended it
 * @param error any other cause that ended it
 */
public record JobResult(long endEpochMillis, List<Failure> failures, @Nullable Cause error) {
  private static final int MAX_STORED_FAILURE_COUNT = 10;
  private static final int MAX_REASON_LENGTH = 1000;

  /** Above the length of any valid id. A remote cluster can return longer ones. */
  private static final int MAX_ID_LENGTH = 600;

  public record Failure(String index, String id, Cause cause) {
    public static Failure create(String index, String id, KavraException error) {
      return new Failure(index, Job.truncateText(id, MAX_ID_LENGTH), Cause.fromException(error));
    }
  }

  public record Cause(ErrorType type, String reason) {
    public static Cause fromException(KavraException error) {
      return new Cause(error.getType(), Job.truncateText(error.getMessage(), MAX_REASON_LENGTH));
    }

    public KavraException toException() {
      return new KavraException(type, reason);
    }
  }

  /** Returns this result with as many failures as the cluster map keeps. */
  public JobResult toStoredForm() {
    return new JobResult(
        endEpochMillis, failures.stream().limit(MAX_STORED_FAILURE_COUNT).toList(), error);
  }
}
