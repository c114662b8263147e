package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.PreparedRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.model.ShardId;
import com.kavra.search.transport.MessageType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets the barriers of a {@link FanOut} run before its requests can be sent. See
 * journal/round-trips.md.
 *
 * @param planningId see {@link PreparedRequest#planningId}
 * @param planningNanos a time before {@code planningId} was drawn
 */
record ReadPreparation<Q, R>(
    MessageType<PreparedRequest<Q>, ReadResponse<R>> type, long planningNanos, long planningId) {

  /**
   * Selects the replicas of {@code pendingSets}, and has each start a barrier. Any request does
   * that, so a replica that another read has asked since the planning needs no message.
   */
  void startBarriers(
      ReadDispatcher dispatcher, List<PendingPartitions> pendingSets, int affinityKey) {
    long nowNanos = dispatcher.getNowNanos();
    Map<PeerState, PendingPartitions> chosenPeers = HashMap.newHashMap(pendingSets.size());
    for (PendingPartitions pendingSet : pendingSets) {
      PeerState peer =
          dispatcher
              .getSelector()
              .selectPeer(pendingSet, affinityKey, chosenPeers, dispatcher.getMap(), nowNanos);
      if (peer == null) {
        continue;
      }
      chosenPeers.put(peer, pendingSet);
      pendingSet.setPreparedPeer(peer);
      ShardId shardId = pendingSet.getTarget().shardId();
      long requestId = dispatcher.createRequestId();
      if (!ReadMessages.isIdInRange(peer.getLastRequestId(shardId), planningId, requestId)) {
        peer.recordRequest(shardId, requestId);
        dispatcher
            .getTransport()
            .sendOneWay(
                peer.getNodeId(),
                ReadMessages.START_BARRIER,
                new ReadMessages.StartBarrier(requestId, shardId));
      }
    }
  }
}
