package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.score.Scorer;
import org.jspecify.annotations.Nullable;

/**
 * At least the remaining documents that can still be collected.
 *
 * @param scorer is exact for those that can; null if the order needs no scores
 */
public record Candidates(Matcher matcher, @Nullable Scorer scorer) {
  static final Candidates NONE = new Candidates(Matcher.NONE, null);
}
