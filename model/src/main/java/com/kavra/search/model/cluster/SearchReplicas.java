package com.kavra.search.model.cluster;

import com.kavra.search.model.NodeId;
import java.util.List;
import java.util.function.Predicate;

/**
 * The copies of a shard that apply its log and serve reads, but do not vote. Both lists are in id
 * order.
 *
 * @param hosts the nodes that hold such a copy
 * @param serving those of {@code hosts} that have finished their first copy and are sent reads
 */
public record SearchReplicas(List<NodeId> hosts, List<NodeId> serving) {
  public static final SearchReplicas NONE = new SearchReplicas(List.of(), List.of());

  public SearchReplicas {
    hosts = hosts.stream().sorted().toList();
    serving = hosts.stream().filter(serving::contains).toList();
  }

  /** Returns the search replicas on the nodes that {@code filter} accepts. */
  public SearchReplicas retainHosts(Predicate<NodeId> filter) {
    return new SearchReplicas(hosts.stream().filter(filter).toList(), serving);
  }
}
