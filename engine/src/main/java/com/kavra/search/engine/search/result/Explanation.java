package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.search.Rescore;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How a score was computed: {@code value} follows from {@code details} as {@code description} says.
 */
public record Explanation(float value, String description, List<Explanation> details) {
  public static final Explanation NO_MATCH = of(0, "no match");

  private static final long OBJECT_BYTES = 96;

  public static Explanation of(double value, String description, Explanation... details) {
    return new Explanation((float) value, description, List.of(details));
  }

  /**
   * Returns the explanation of a hit's final score.
   *
   * @param explanations that of the query, followed by those of the rescore queries
   */
  public static Explanation explainHit(
      @Nullable Rescore rescore, RankedHit hit, List<Explanation> explanations) {
    Explanation result = explanations.getFirst();
    for (int i = 0; rescore != null && i < rescore.stages().size(); i++) {
      Rescore.Stage stage = rescore.stages().get(i);
      float queryScore = (float) hit.sortValues().get(i).toDouble();
      Explanation primary = result.multiply(stage.originalWeight(), "primaryWeight");
      result =
          Float.isNaN(queryScore)
              ? primary
              : of(
                  stage.combineScores(result.value, queryScore),
                  stage.mode().name().toLowerCase(Locale.ROOT) + " of:",
                  primary,
                  explanations.get(i + 1).multiply(stage.queryWeight(), "secondaryWeight"));
    }
    return result;
  }

  public long estimateMemoryBytes() {
    return OBJECT_BYTES
        + description.length()
        + details.stream().mapToLong(Explanation::estimateMemoryBytes).sum();
  }

  static void write(BinaryWriter writer, Explanation explanation) {
    writer
        .writeFloat(explanation.value)
        .writeString(explanation.description)
        .writeList(explanation.details, Explanation::write);
  }

  static Explanation read(BinaryReader reader) {
    return new Explanation(
        reader.readFloat(), reader.readString(), reader.readList(Explanation::read));
  }

  private Explanation multiply(float weight, String weightName) {
    return of(value * weight, "product of:", this, of(weight, weightName));
  }
}
