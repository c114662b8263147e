package com.kavra.search.engine.search;

import com.kavra.search.model.PartitionId;
import java.util.function.Predicate;

/**
 * The part of a search that one snapshot answers.
 *
 * @param partitions the partitions to search
 * @param hitCountLimit hits are counted exactly up to this number; negative for no count
 * @param isOnlyResult whether the result is merged with no other, so that buckets that cannot be in
 *     the response may be left out
 */
public record SearchScope(
    Predicate<PartitionId> partitions, int hitCountLimit, boolean isOnlyResult) {
  /** Selects every partition of a snapshot, and is recognized without being evaluated. */
  public static final Predicate<PartitionId> ALL_PARTITIONS = _ -> true;
}
