package com.kavra.search.cluster;

import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything through which the control plane touches the outside world, so that the simulation can
 * replace it.
 *
 * @param executor the control executor, which owns all control-plane state of the node
 * @param fileExecutor runs short blocking file operations
 * @param random used only on {@code executor}
 */
public record NodeEnvironment(
    Transport transport, SerialExecutor executor, Executor fileExecutor, RandomGenerator random) {
  public NodeId getLocalNodeId() {
    return transport.getLocalNodeId();
  }
}
