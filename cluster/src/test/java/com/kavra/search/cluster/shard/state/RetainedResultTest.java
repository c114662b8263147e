package com.kavra.search.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.BinaryWriter;
import org.junit.jupiter.api.Test;

final class RetainedResultTest {
  @Test
  void repeatedErrorMessagesTakeAFewBytesForEachWrite() {
    int writeCount = 10_000;
    BinaryWriter writer = new BinaryWriter();
    for (int id = 0; id < writeCount; id++) {
      ItemResult.CODEC.write(
          writer,
          new ItemResult.Finished(
              new OperationOutcome.Failure(
                  ErrorType.VERSION_CONFLICT.createException(
                      "[%d]: version conflict, document already exists (current version [1])",
                      id))));
    }

    RetainedResult retained =
        RetainedResult.create(
            new BatchResult(BatchResult.Status.APPLIED, writer.toByteArray()), writeCount);

    assertThat(retained.bytes().length).isLessThan(4 * writeCount);
    assertThat(retained.toBatchResult().encodedResults()).isEqualTo(writer.toByteArray());
  }
}
