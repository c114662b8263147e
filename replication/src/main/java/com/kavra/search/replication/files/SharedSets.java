package com.kavra.search.replication.files;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The file sets that a node shares, and how far other nodes have copied each. Thread-safe. */
final class SharedSets {
  /** A copy waits for a relay that is at most this far behind, which is a few seconds. */
  static final int MAX_RELAY_LAG_CHUNKS = (512 << 20) / FileMessages.CHUNK_BYTES;

  private record SharedSet(FileSet files, Map<NodeId, Integer> chunkNumbersByNode) {}

  @GuardedBy("this")
  private final Map<String, SharedSet> setsByName = new LinkedHashMap<>();

  /** Returns the set that had this name. */
  synchronized @Nullable FileSet putSet(String name, FileSet files) {
    return getFiles(setsByName.put(name, new SharedSet(files, new TreeMap<>())));
  }

  synchronized @Nullable FileSet removeSet(String name) {
    return getFiles(setsByName.remove(name));
  }

  synchronized @Nullable FileSet findSet(String name) {
    return getFiles(setsByName.get(name));
  }

  /** Records that {@code node} has reached a chunk, and returns the relays that it should use. */
  synchronized List<Relay> recordProgress(NodeId node, String name, int chunkNumber) {
    List<Relay> relays = new ArrayList<>();
    SharedSet requested = setsByName.get(name);
    if (requested == null) {
      return relays;
    }
    requested.chunkNumbersByNode.put(node, chunkNumber);
    setsByName.forEach(
        (otherName, other) -> {
          if (other.files.directory().equals(requested.files.directory())
              && other.files.fileNames().equals(requested.files.fileNames())) {
            other.chunkNumbersByNode.forEach(
                (otherNode, otherNumber) -> {
                  if (!otherNode.equals(node)
                      && otherNumber >= chunkNumber - MAX_RELAY_LAG_CHUNKS) {
                    relays.add(new Relay(otherNode, otherName));
                  }
                });
          }
        });
    return relays;
  }

  private static @Nullable FileSet getFiles(@Nullable SharedSet set) {
    return set == null ? null : set.files;
  }
}
