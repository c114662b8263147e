package com.kavra.search.model.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.DocumentIds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A position in the documents of a job: by stage, then in the order of {@code _doc} and {@code
 * _id}.
 *
 * @param stage the ordinal of a source index, of a remote batch, or of a {@link LiveStage}
 * @param lastId null before the first document of the stage
 */
public record JobCursor(int stage, @Nullable String lastId) {
  public static final JobCursor START = new JobCursor(0, null);

  /** Returns the {@code _doc} sort value of {@code id}. */
  public static long computeOrderValue(String id) {
    return DocumentIds.toOrderValue(DocumentIds.computeHash(id));
  }

  /** Returns the lowest {@code _doc} sort value that a later document of the stage can have. */
  public long computeMinOrderValue() {
    return lastId == null ? Long.MIN_VALUE : computeOrderValue(lastId);
  }

  /** Returns whether {@code id} is at or before this position in its stage. */
  public boolean hasPassed(String id) {
    if (lastId == null) {
      return false;
    }
    int order = Long.compare(computeOrderValue(id), computeOrderValue(lastId));
    return order == 0
        ? Arrays.compareUnsigned(id.getBytes(UTF_8), lastId.getBytes(UTF_8)) <= 0
        : order < 0;
  }
}
