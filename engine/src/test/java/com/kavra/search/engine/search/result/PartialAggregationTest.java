package com.kavra.search.engine.search.result;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PartialAggregationTest {
  /** The transport reserves half of what decoding allocates, and the read then the estimate. */
  @Test
  void decodingMetricsNeedsNoLargerReservationThanKeepingThem() {
    PartialAggregation metric =
        new PartialAggregation.Metric(
            new ValueFormat(ValueFormat.Kind.INTEGRAL, ""),
            new ValueSummary(2, new PreciseSum(3, 0), PreciseSum.ZERO, 1, 2));
    List<PartialAggregation.PartialBucket> buckets =
        IntStream.range(0, 20_000)
            .mapToObj(
                number ->
                    new PartialAggregation.PartialBucket(
                        new SortValue.OfString("key-" + number), 2, Collections.nCopies(6, metric)))
            .toList();
    PartialAggregation terms = new PartialAggregation.Buckets(ValueFormat.UNMAPPED, 0, buckets);
    BinaryWriter writer = new BinaryWriter();
    PartialAggregation.CODEC.write(writer, terms);
    BinaryReader reader = new BinaryReader(writer.toByteArray());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    PartialAggregation decoded = PartialAggregation.CODEC.read(reader);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(decoded).isEqualTo(terms);
    assertThat(allocatedBytes / 2)
        .isLessThan(PartialAggregation.estimateMemoryBytes(List.of(terms)));
  }
}
