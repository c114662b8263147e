package com.kavra.search.benchmark.deployment;

import java.io.IOException;

/** A cluster whose node processes the benchmark starts and stops. */
public interface LaunchedCluster {
  /** Starts the nodes, on the data of an earlier start if there is any, and waits for them. */
  void startNodes() throws IOException;

  /** Returns the process of a running node. */
  ProcessHandle getProcess(int nodeIndex);

  /** Starts a node that was killed. */
  void restartNode(int nodeIndex) throws IOException;

  /** Stops whichever nodes are running, and keeps their data. */
  void stopNodes();
}
