package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.model.mapping.IndexSchema;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The current state of the documents of a moving partition whose {@code _seq_no} is in a range.
 * These are results, not requests, so the target evaluates no condition again.
 *
 * @param endSequenceNumber exclusive
 * @param encodedStates a sequence of {@link DocumentState#CODEC} values
 * @param schema the source's schema, if the target serves an older one
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record ChangeBatch(
    long firstSequenceNumber,
    long endSequenceNumber,
    byte[] encodedStates,
    @Nullable IndexSchema schema) {

  public ChangeBatch withEncodedStates(byte[] newStates) {
    return new ChangeBatch(firstSequenceNumber, endSequenceNumber, newStates, schema);
  }

  public int computeChecksum() {
    return computeChecksum(encodedStates);
  }

  public static int computeChecksum(byte[] encodedStates) {
    CRC32C checksum = new CRC32C();
    checksum.update(encodedStates);
    return (int) checksum.getValue();
  }
}
