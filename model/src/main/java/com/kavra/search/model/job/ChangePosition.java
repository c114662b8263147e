package com.kavra.search.model.job;

import com.kavra.search.model.PartitionId;

/** The lowest {@code _seq_no} of a partition that a reader of its changes has not seen. */
public record ChangePosition(PartitionId partition, long nextSequenceNumber) {}
