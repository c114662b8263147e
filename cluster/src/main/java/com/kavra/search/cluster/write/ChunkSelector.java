package com.kavra.search.cluster.write;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the writes of a bulk request that are in flight together.
 *
 * <p>Two names may come to denote one index while their writes are in flight. A write therefore
 * waits for a later chunk if this one has its id under another name. The exception is two names of
 * indices, so that one index does not wait for another: see {@link PendingWrite#requiresIndexName}.
 */
record ChunkSelector(int maxChunkBytes, ClusterMapSource mapSource) {
  /** Bounds the index creations that one bulk request has pending at the controller. */
  private static final int MAX_UNKNOWN_NAME_COUNT = 16;

  /** Returns the next chunk of the {@code writes} without an outcome, as one list for each name. */
  Collection<List<PendingWrite>> selectChunk(List<PendingWrite> writes) {
    List<PendingWrite> candidates = new ArrayList<>();
    boolean hasOneName = true;
    long chunkBytes = 0;
    for (PendingWrite write : writes) {
      if (write.outcome == null) {
        chunkBytes += PendingWrite.estimateSizeBytes(write.request);
        if (chunkBytes > maxChunkBytes && !candidates.isEmpty()) {
          break;
        }
        write.isInChunk = true;
        write.isPostponed = false;
        candidates.add(write);
        hasOneName &= write.request.index().equals(candidates.getFirst().request.index());
      }
    }
    return hasOneName ? List.of(candidates) : selectIndependentWrites(candidates);
  }

  private Collection<List<PendingWrite>> selectIndependentWrites(List<PendingWrite> candidates) {
    IndexNameResolver resolver = mapSource.getMap().getNameResolver();
    Map<String, List<PendingWrite>> writesByName = new LinkedHashMap<>();
    Map<String, String> firstNamesById = new HashMap<>();
    Set<String> postponedIds = new HashSet<>();
    Set<String> sharedIds = new HashSet<>();
    Set<String> unknownNames = new HashSet<>();
    for (PendingWrite write : candidates) {
      String name = write.request.index();
      String id = write.request.id();
      boolean isUnknown = resolver.findIndices(name).isEmpty();
      boolean isPostponed =
          isUnknown
              && unknownNames.size() == MAX_UNKNOWN_NAME_COUNT
              && !unknownNames.contains(name);
      if (id != null) {
        String firstName = firstNamesById.computeIfAbsent(id, _ -> name);
        boolean isShared = !firstName.equals(name);
        isPostponed |=
            postponedIds.contains(id)
                || (isShared && !(isIndexName(resolver, firstName) && isIndexName(resolver, name)));
        if (isPostponed) {
          postponedIds.add(id);
        } else if (isShared) {
          sharedIds.add(id);
        }
      }
      write.isPostponed = isPostponed;
      if (!isPostponed) {
        writesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(write);
        if (isUnknown) {
          unknownNames.add(name);
        }
      }
    }
    for (List<PendingWrite> selected : writesByName.values()) {
      selected.forEach(write -> write.requiresIndexName = sharedIds.contains(write.request.id()));
    }
    return writesByName.values();
  }

  private static boolean isIndexName(IndexNameResolver resolver, String name) {
    List<IndexMetadata> indices = resolver.findIndices(name);
    return !indices.isEmpty() && indices.getFirst().name().equals(name);
  }
}
