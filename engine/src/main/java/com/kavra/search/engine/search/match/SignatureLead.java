package com.kavra.search.engine.search.match;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.signature.SignatureMatches;
import com.kavra.search.engine.search.terms.SegmentTerm;
import org.jspecify.annotations.Nullable;

/**
 * The rarest term of a conjunction, narrowed to the documents whose signatures admit the other
 * terms.
 *
 * @param clause the matcher of that term
 */
record SignatureLead(Matcher clause, SignatureMatches matches) {
  /** Probing with the documents of a rarer term costs less than finding its list. */
  private static final int MIN_DOCUMENT_COUNT = Integer.getInteger("x.minlead", 128);

  /** More candidates take too long to list in one step. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 16;

  /** Returns the lead of the intersection of {@code clauses}, or null if it has none for now. */
  static @Nullable SignatureLead find(Matcher[] clauses) {
    Matcher lead = null;
    for (Matcher clause : clauses) {
      if (clause.getTerm() != null && (lead == null || clause.getDensity() < lead.getDensity())) {
        lead = clause;
      }
    }
    SegmentTerm leadTerm = lead == null ? null : lead.getTerm();
    if (lead == null || leadTerm == null || leadTerm.getDocumentCount() < MIN_DOCUMENT_COUNT) {
      return null;
    }
    String field = null;
    long mask = 0;
    for (Matcher clause : clauses) {
      SegmentTerm term = clause.getTerm();
      if (clause != lead && term != null && (field == null || field.equals(term.getField()))) {
        mask |= term.computeMaskBeside(leadTerm);
        field = mask == 0 ? null : term.getField();
      }
    }
    SignatureMatches matches = field == null ? null : leadTerm.findMatches(field, mask);
    return matches == null || matches.getEstimatedCount() > MAX_CANDIDATE_COUNT
        ? null
        : new SignatureLead(lead, matches);
  }

  /** Returns a summary in which the candidates are spread over all blocks. */
  BlockSummary createSummary() {
    float density =
        clause.getDensity() * matches.getEstimatedCount() / getTerm().getDocumentCount();
    return new BlockSummary(BlockSet.ALL, BlockSet.EMPTY, density * BlockSet.BLOCK_DOCUMENTS);
  }

  SegmentTerm getTerm() {
    return requireNonNull(clause.getTerm());
  }
}
