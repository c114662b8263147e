package com.kavra.search.replication.ratis;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Converts identifiers and entries. Ratis numbers its entries from 0, and we number them from 1.
 */
final class RatisIds {
  private RatisIds() {}

  static RaftPeerId toPeerId(NodeId node) {
    return RaftPeerId.valueOf(node.toString());
  }

  static List<RaftPeer> toPeers(List<NodeId> nodes) {
    return nodes.stream().map(node -> RaftPeer.newBuilder().setId(toPeerId(node)).build()).toList();
  }

  static NodeId toNodeId(RaftPeerId peerId) {
    return NodeId.parse(peerId.toString());
  }

  static NodeId toNodeId(ByteString peerId) {
    return NodeId.parse(peerId.toStringUtf8());
  }

  static TermIndex toTermIndex(LogCheckpoint checkpoint) {
    return TermIndex.valueOf(checkpoint.term(), checkpoint.index() - 1);
  }

  static LogEntry toEntry(LogEntryProto entry) {
    long index = entry.getIndex() + 1;
    if (!entry.hasConfigurationEntry()) {
      byte[] payload = entry.getStateMachineLogEntry().getLogData().toByteArray();
      return new LogEntry.Data(entry.getTerm(), index, payload);
    }
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    List<NodeId> voters =
        Stream.concat(
                configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
            .map(peer -> toNodeId(peer.getId()))
            .distinct()
            .toList();
    return new LogEntry.Configuration(entry.getTerm(), index, voters);
  }
}
