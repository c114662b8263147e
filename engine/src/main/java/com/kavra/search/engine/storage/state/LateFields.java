package com.kavra.search.engine.storage.state;

import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.Mapping;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Which documents of a partition may have a value in a field that was mapped after their analysis.
 * An update reads the source of those before it is applied in place. The set may be too large, and
 * so may differ between replicas without changing an outcome.
 *
 * @param fieldCount the number of fields in the last mapping that the partition had
 * @param mayHaveUnmappedValues whether any of its mappings kept values in {@code _source} only
 * @param sequenceNumberLimit the documents with a {@code _seq_no} from this on are not affected
 */
public record LateFields(int fieldCount, boolean mayHaveUnmappedValues, long sequenceNumberLimit) {
  /** The state of a partition without documents. */
  static final LateFields NONE = new LateFields(0, false, 0);

  /** The state of a partition whose earlier mappings are not recorded. */
  static final LateFields UNKNOWN = new LateFields(0, true, 0);

  public boolean mayAffect(long sequenceNumber) {
    return sequenceNumber < sequenceNumberLimit;
  }

  /** Returns the state when {@code mapping} applies from {@code nextSequenceNumber} on. */
  LateFields withMapping(Mapping mapping, long nextSequenceNumber) {
    boolean hasLateField =
        mapping.getFields().stream()
            .skip(fieldCount)
            .anyMatch(
                field ->
                    mayHaveUnmappedValues
                        || mapping.findFieldsAt(field.getSourcePath()).getFirst().ordinal()
                            < fieldCount);
    boolean ignoresUnmappedValues =
        mapping.getObjects().stream()
            .anyMatch(object -> mapping.getDynamicMode(object.path()) == DynamicMode.FALSE);
    return new LateFields(
        mapping.getFields().size(),
        mayHaveUnmappedValues || ignoresUnmappedValues,
        hasLateField ? nextSequenceNumber : sequenceNumberLimit);
  }

  LateFields withSequenceNumberLimit(long limit) {
    return new LateFields(fieldCount, mayHaveUnmappedValues, limit);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeVInt(fieldCount);
    output.writeByte((byte) (mayHaveUnmappedValues ? 1 : 0));
    output.writeVLong(sequenceNumberLimit);
  }

  static LateFields readFrom(DataInput input) throws IOException {
    return new LateFields(input.readVInt(), input.readByte() != 0, input.readVLong());
  }
}
