package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.engine.UnindexedFieldState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.Mapping;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The sizes and the {@code _seq_no} counter of one partition. Confined to the writer thread. */
public final class PartitionCounters {
  private final int partitionOrdinal;
  private final FieldTotals fieldTotals;
  private long nextSequenceNumber;
  private long documentCount;
  private long tombstoneCount;
  private long sourceBytes;
  private UnindexedFieldState unindexedFieldState = UnindexedFieldState.NONE;
  private OmittedFields omittedFields = OmittedFields.NONE;

  PartitionCounters(int partitionOrdinal, FieldTotals fieldTotals) {
    this.partitionOrdinal = partitionOrdinal;
    this.fieldTotals = fieldTotals;
  }

  public int getPartitionOrdinal() {
    return partitionOrdinal;
  }

  FieldTotals getFieldTotals() {
    return fieldTotals;
  }

  public UnindexedFieldState getUnindexedFieldState() {
    return unindexedFieldState;
  }

  OmittedFields getOmittedFields() {
    return omittedFields;
  }

  void setOmittedFields(OmittedFields newOmittedFields) {
    omittedFields = newOmittedFields;
  }

  void setMapping(Mapping mapping) {
    unindexedFieldState = unindexedFieldState.withMapping(mapping, nextSequenceNumber);
  }

  /** Adopts the state of an export, which {@code mapping} may postdate. */
  public void setExportedUnindexedFieldState(UnindexedFieldState exported, Mapping mapping) {
    unindexedFieldState = exported;
    setMapping(mapping);
  }

  /** Must precede each write of a log entry that has {@code entryVersion}. */
  public void updateUnindexedFieldState(Mapping mapping, FeatureVersion entryVersion) {
    unindexedFieldState =
        switch (entryVersion) {
          case V1 -> UnindexedFieldState.UNKNOWN;
          case V2 -> unindexedFieldState.resolveForWrite(mapping, nextSequenceNumber);
          case V3, V4, V5, V6 ->
              unindexedFieldState.adoptVersion3Rules(
                  mapping, nextSequenceNumber, documentCount > 0);
        };
  }

  /** Records that every document of the partition was analysed under {@code mapping}. */
  public void clearUnindexedFieldState(Mapping mapping) {
    unindexedFieldState =
        UnindexedFieldState.NONE.adoptVersion3Rules(mapping, 0, /* hasDocuments= */ false);
  }

  public long getNextSequenceNumber() {
    return nextSequenceNumber;
  }

  public long takeSequenceNumber() {
    return nextSequenceNumber++;
  }

  public void advanceSequenceNumber(long sequenceNumber) {
    nextSequenceNumber = Math.max(nextSequenceNumber, sequenceNumber);
  }

  /** Adds ({@code sign} 1) or subtracts (-1) one live document. */
  public void addDocument(int sourceRecordLength, int sign) {
    documentCount += sign;
    sourceBytes += (long) sign * sourceRecordLength;
  }

  /** Adds ({@code sign} 1) or subtracts (-1) one tombstone. */
  public void addTombstone(int sign) {
    tombstoneCount += sign;
  }

  public PartitionStatistics getStatistics() {
    return new PartitionStatistics(documentCount, tombstoneCount, sourceBytes);
  }

  public PartitionCounters copy() {
    PartitionCounters copy = new PartitionCounters(partitionOrdinal, fieldTotals.copy());
    copy.nextSequenceNumber = nextSequenceNumber;
    copy.documentCount = documentCount;
    copy.tombstoneCount = tombstoneCount;
    copy.sourceBytes = sourceBytes;
    copy.unindexedFieldState = unindexedFieldState;
    copy.omittedFields = omittedFields;
    return copy;
  }

  /**
   * Like {@link #copy}. Every replica of the target gets this copy, so it can end the unknown
   * state.
   */
  public PartitionCounters copyForExport(Mapping mapping) {
    PartitionCounters copy = copy();
    // Every release that can be a target has the rules of version 3, and no later one changes them.
    copy.updateUnindexedFieldState(mapping, FeatureVersion.V3);
    return copy;
  }

  public PartitionCounters withNextSequenceNumber(long sequenceNumber) {
    PartitionCounters copy = copy();
    copy.nextSequenceNumber = sequenceNumber;
    return copy;
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeVInt(partitionOrdinal);
    fieldTotals.writeTo(output);
    output.writeVLong(nextSequenceNumber);
    output.writeVLong(documentCount);
    output.writeVLong(tombstoneCount);
    output.writeVLong(sourceBytes);
    unindexedFieldState.writeTo(output);
    omittedFields.writeTo(output);
  }

  public static PartitionCounters readFrom(DataInput input, int manifestVersion)
      throws IOException {
    PartitionCounters counters =
        new PartitionCounters(input.readVInt(), FieldTotals.readFrom(input));
    counters.nextSequenceNumber = input.readVLong();
    counters.documentCount = input.readVLong();
    counters.tombstoneCount = input.readVLong();
    counters.sourceBytes = input.readVLong();
    counters.unindexedFieldState =
        manifestVersion == 1
            ? UnindexedFieldState.UNKNOWN
            : UnindexedFieldState.readFrom(input, manifestVersion);
    counters.omittedFields =
        manifestVersion < 3 ? OmittedFields.NONE : OmittedFields.readFrom(input);
    return counters;
  }
}
