package com.kavra.search.engine;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Which documents of a partition may have a value in a field that was mapped after their analysis.
 * An update reads the source of those before it is applied in place. The set may be too large, but
 * must be equal on all replicas, because those reads count against the budget of a log entry.
 *
 * @param fieldCount the number of fields in the last mapping that the partition had
 * @param mayHaveUnmappedValues whether any of its mappings kept values in {@code _source} only
 * @param sequenceNumberLimit the documents with a {@code _seq_no} from this on are not affected
 * @param hasVersion3Rules whether unmapped nulls and {@code false_allow_templates} are considered.
 *     A partition adopts them at a log index that all replicas share.
 * @param dynamicRulesHash {@link Mapping#getDynamicRulesHash} of the last mapping, under those
 *     rules
 */
public record UnindexedFieldState(
    int fieldCount,
    boolean mayHaveUnmappedValues,
    long sequenceNumberLimit,
    boolean hasVersion3Rules,
    int dynamicRulesHash) {
  /** The state of a partition without documents. */
  public static final UnindexedFieldState NONE = new UnindexedFieldState(0, false, 0, false, 0);

  /** The state of a partition that was last written by release 0.1.0, which did not record it. */
  public static final UnindexedFieldState UNKNOWN =
      new UnindexedFieldState(0, true, Long.MAX_VALUE, false, 0);

  public boolean mayAffect(long sequenceNumber) {
    return sequenceNumber < sequenceNumberLimit;
  }

  /** Returns the state when {@code mapping} applies from {@code nextSequenceNumber} on. */
  public UnindexedFieldState withMapping(Mapping mapping, long nextSequenceNumber) {
    if (isUnknown()) {
      return this;
    }
    boolean hasLateField =
        mapping.getFields().stream()
            .skip(fieldCount)
            .filter(field -> mayHaveUnmappedValues || !field.isHidden())
            .anyMatch(
                field ->
                    mayHaveUnmappedValues
                        || (hasVersion3Rules && mayIndexNull(field))
                        || mapping.findFieldsAt(field.getSourcePath()).getFirst().ordinal()
                            < fieldCount);
    int rulesHash = hasVersion3Rules ? mapping.getDynamicRulesHash() : 0;
    boolean ignoresUnmappedValues =
        mapping.getObjects().stream()
            .map(object -> mapping.getDynamicMode(object.path()))
            .anyMatch(
                mode ->
                    mode == DynamicMode.FALSE
                        || (hasVersion3Rules && mode == DynamicMode.FALSE_ALLOW_TEMPLATES));
    return new UnindexedFieldState(
        mapping.getFields().size(),
        mayHaveUnmappedValues || ignoresUnmappedValues,
        hasLateField || (mayHaveUnmappedValues && rulesHash != dynamicRulesHash)
            ? nextSequenceNumber
            : sequenceNumberLimit,
        hasVersion3Rules,
        rulesHash);
  }

  /**
   * Returns the state before a write that has a budget. Only such a write ends {@link #UNKNOWN},
   * since it has the same log index on every replica, and their checkpoints do not.
   */
  public UnindexedFieldState resolveForWrite(Mapping mapping, long nextSequenceNumber) {
    if (nextSequenceNumber == 0) {
      return NONE.withMapping(mapping, 0);
    }
    return isUnknown()
        ? new UnindexedFieldState(mapping.getFields().size(), true, nextSequenceNumber, false, 0)
        : this;
  }

  /**
   * Returns the state before a write of version 3. The earlier rules may have missed any document.
   */
  public UnindexedFieldState adoptVersion3Rules(
      Mapping mapping, long nextSequenceNumber, boolean hasDocuments) {
    return hasVersion3Rules
        ? this
        : new UnindexedFieldState(
                mapping.getFields().size(), hasDocuments, nextSequenceNumber, true, 0)
            .withMapping(mapping, nextSequenceNumber);
  }

  private static boolean mayIndexNull(FieldMapping field) {
    return field.options().getNullValue() != null || !field.options().getCopyTargets().isEmpty();
  }

  /** Returns whether no write with a budget, and no export, has followed release 0.1.0. */
  @JsonIgnore
  public boolean isUnknown() {
    return sequenceNumberLimit == UNKNOWN.sequenceNumberLimit;
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeVInt(fieldCount);
    output.writeByte((byte) (mayHaveUnmappedValues ? 1 : 0));
    output.writeVLong(sequenceNumberLimit);
    output.writeByte((byte) (hasVersion3Rules ? 1 : 0));
    output.writeInt(dynamicRulesHash);
  }

  public static UnindexedFieldState readFrom(DataInput input, int manifestVersion)
      throws IOException {
    return new UnindexedFieldState(
        input.readVInt(),
        input.readByte() != 0,
        input.readVLong(),
        manifestVersion >= 4 && input.readByte() != 0,
        manifestVersion >= 4 ? input.readInt() : 0);
  }
}
