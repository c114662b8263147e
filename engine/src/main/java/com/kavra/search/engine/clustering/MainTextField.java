package com.kavra.search.engine.clustering;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.model.mapping.Mapping;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the text field that is most like a title: by its name, and because most documents have
 * it, with a few words.
 */
public final class MainTextField {
  /** The ordinal if no document has text. */
  static final int NONE = -1;

  private static final double TYPICAL_TOKEN_COUNT = 8;
  private static final Pattern TITLE_NAME =
      Pattern.compile("(?i).*title.*|(product.?|item.?)?name");
  private static final int TITLE_NAME_WEIGHT = 4;
  private static final int SAMPLE_COUNT = 4_096;

  private MainTextField() {}

  /** Returns the ordinal of the field, or -1. */
  public static int chooseOrdinal(List<LeafContent> leaves, Mapping mapping) {
    int[] ordinals =
        leaves.stream()
            .flatMapToInt(leaf -> Arrays.stream(leaf.getInvertedFields()))
            .distinct()
            // ShardEngine.exportForReplay may supply a field before it is mapped.
            .filter(ordinal -> ordinal < mapping.getFields().size())
            .filter(
                ordinal -> !mapping.getLevels().isInNestedLevel(mapping.getFields().get(ordinal)))
            .sorted()
            .toArray();
    int bestOrdinal = NONE;
    double bestScore = 0;
    for (int ordinal : ordinals) {
      boolean hasTitleName = TITLE_NAME.matcher(mapping.getFields().get(ordinal).name()).matches();
      double score = computeScore(leaves, ordinal) * (hasTitleName ? TITLE_NAME_WEIGHT : 1);
      if (score > bestScore) {
        bestOrdinal = ordinal;
        bestScore = score;
      }
    }
    return bestOrdinal;
  }

  /** Returns the field with {@code ordinal}, or null unless {@code leaf} has it as text. */
  static @Nullable TextField findField(LeafContent leaf, int ordinal) {
    FieldTerms terms = leaf.getTerms(ordinal, leaf.getDocumentCount());
    FieldLengths lengths = leaf.getFieldLengths(ordinal);
    return terms == null || lengths == null || !terms.hasPositions()
        ? null
        : new TextField(terms, lengths, leaf.getDocumentCount());
  }

  /** Each sampled document adds at most 1, and less the further its length is from the typical. */
  private static double computeScore(List<LeafContent> leaves, int ordinal) {
    int stride = leaves.stream().mapToInt(LeafContent::getDocumentCount).sum() / SAMPLE_COUNT + 1;
    double score = 0;
    for (LeafContent leaf : leaves) {
      TextField field = findField(leaf, ordinal);
      for (int document = 0;
          field != null && document < field.documentCount();
          document += stride) {
        double ratio = field.lengths().get(document) / TYPICAL_TOKEN_COUNT;
        score += ratio > 0 ? Math.min(ratio, 1 / ratio) : 0;
      }
    }
    return score;
  }
}
