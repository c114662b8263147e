package com.kavra.search.cluster.membership;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/** The durable state of the disk-epoch check: this disk's history, and the peers' last epochs. */
record StoredEpochs(DiskHistory history, List<PeerEpoch> peers) {
  static final Codec<StoredEpochs> CODEC = Codec.ofRecord(StoredEpochs.class);

  /** {@code mapVersion} is the peer's, so a newer map without the peer shows that it has left. */
  record PeerEpoch(NodeId nodeId, DiskEpoch epoch, long mapVersion) {}
}
