package com.kavra.search.cluster.membership;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import java.util.List;
import java.util.Objects;

/**
 * The durable state of the disk-epoch check: this disk's history, the peers' last epochs, and how
 * far each local log reached.
 */
record StoredEpochs(DiskHistory history, List<PeerEpoch> peers, List<LogIndex> logs) {
  static final Codec<StoredEpochs> CODEC = Codec.ofRecord(StoredEpochs.class);

  StoredEpochs {
    // Absent from the files of releases up to 0.2.0.
    logs = Objects.requireNonNullElse(logs, List.of());
  }

  record LogIndex(GroupId groupId, long index) {}

  /** {@code mapVersion} is the peer's, so a newer map without the peer shows that it has left. */
  record PeerEpoch(NodeId nodeId, DiskEpoch epoch, long mapVersion) {}
}
