package com.kavra.search.replication.files;

import com.kavra.search.model.NodeId;

/**
 * A node that downloads the same bytes from the same source, and passes on each chunk once it has
 * stored it.
 *
 * @param setName the name under which the source shares the files with {@code node}
 */
record Relay(NodeId node, String setName) {}
