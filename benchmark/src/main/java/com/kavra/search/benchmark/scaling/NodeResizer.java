package com.kavra.search.benchmark.scaling;

import com.kavra.search.benchmark.deployment.KavraCluster;

/**
 * Changes the number of nodes. The scenario itself waits until the cluster map shows the change.
 */
public interface NodeResizer {
  void resizeCluster(int currentNodeCount, int targetNodeCount);

  /** Leaves the change to an operator, for a cluster that the benchmark did not launch. */
  static NodeResizer createManual() {
    return (_, _) -> {};
  }

  /** Adds nodes, or removes those with the highest indexes. */
  static NodeResizer createLocal(KavraCluster cluster) {
    return (currentNodeCount, targetNodeCount) -> {
      if (targetNodeCount > currentNodeCount) {
        cluster.addNodes(targetNodeCount - currentNodeCount);
      } else {
        cluster.removeNodes(targetNodeCount, currentNodeCount);
      }
    };
  }
}
