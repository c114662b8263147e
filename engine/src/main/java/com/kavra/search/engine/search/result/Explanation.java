package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;

/**
 * How a score was computed: {@code value} follows from {@code details} as {@code description} says.
 */
public record Explanation(float value, String description, List<Explanation> details) {
  public static final Explanation NO_MATCH = of(0, "no match");

  private static final long OBJECT_BYTES = 96;

  public static Explanation of(double value, String description, Explanation... details) {
    return new Explanation((float) value, description, List.of(details));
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

  Explanation multiply(float weight, String weightName) {
    return of(value * weight, "product of:", this, of(weight, weightName));
  }
}
