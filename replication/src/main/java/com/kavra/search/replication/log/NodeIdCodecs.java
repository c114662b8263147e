package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/** Binary encodings of node ids, shared by the log's and the group's formats. */
public final class NodeIdCodecs {
  public static final Codec<NodeId> NODE =
      Codec.of(
          (writer, node) -> writer.writeLong(node.value()),
          reader -> new NodeId(reader.readLong()));

  public static final Codec<List<NodeId>> NODE_LIST =
      Codec.of(
          (writer, nodes) -> writer.writeList(nodes, NODE::write),
          reader -> List.copyOf(reader.readList(NODE::read)));

  private NodeIdCodecs() {}
}
