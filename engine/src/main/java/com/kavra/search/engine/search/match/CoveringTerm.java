package com.kavra.search.engine.search.match;

import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of the matches of a {@link Matcher}: the documents of {@code term} that also match {@code
 * condition}.
 */
public record CoveringTerm(SegmentTerm term, Matcher condition) {
  /** Returns {@code terms}, each restricted to the documents that also match {@code filter}. */
  static List<CoveringTerm> restrictAll(List<CoveringTerm> terms, Matcher filter) {
    List<CoveringTerm> restricted = new ArrayList<>(terms.size());
    for (CoveringTerm covering : terms) {
      restricted.add(
          new CoveringTerm(covering.term, Conjunction.intersect(covering.condition, filter)));
    }
    return restricted;
  }
}
