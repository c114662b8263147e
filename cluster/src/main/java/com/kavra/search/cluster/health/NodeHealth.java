package com.kavra.search.cluster.health;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NodeCondition} of this node, and its effects. A node that is not healthy fails its
 * readiness probes, asks for no sub-requests and no leaderships, and makes health yellow. The
 * controller moves shard leaderships off it, and a slow or stopping node also hands them over
 * itself. Thread-safe. See journal/node-health.md.
 */
public final class NodeHealth {

  private static final int RAMP_STEP_COUNT = 20;

  /** Congestion that lasts for longer is the cluster's overload, and needs this node's capacity. */
  private static final int MAX_SETBACK_COUNT = 30;

  private record Ramp(Duration stepDuration, BooleanSupplier isCongested) {}

  private final SerialExecutor executor;
  private final DoubleConsumer setServingShare;
  private final Consumer<Boolean> setFitToLead;
  private final Runnable transferLeaderships;
  private final SearchOutcomes searchOutcomes;
  private volatile boolean isSlow;
  private volatile boolean isStopping;
  private volatile boolean isCompiling;
  private volatile int rampStep = RAMP_STEP_COUNT;

  @GuardedBy("this")
  private @Nullable Ramp pendingRamp;

  /**
   * Creates the state of a healthy node.
   *
   * @param setServingShare gets the share of its usual sub-requests that the node should serve
   * @param transferLeaderships runs on {@code executor}
   */
  public NodeHealth(
      SerialExecutor executor,
      DoubleConsumer setServingShare,
      Consumer<Boolean> setFitToLead,
      Runnable transferLeaderships) {
    this.executor = executor;
    searchOutcomes = new SearchOutcomes(executor.getMonotonicNanos());
    this.setServingShare = setServingShare;
    this.setFitToLead = setFitToLead;
    this.transferLeaderships = transferLeaderships;
  }

  public SearchOutcomes getSearchOutcomes() {
    return searchOutcomes;
  }

  public NodeCondition getCondition() {
    if (isStopping) {
      return NodeCondition.STOPPING;
    }
    if (isSlow) {
      return NodeCondition.SLOW;
    }
    return rampStep < RAMP_STEP_COUNT ? NodeCondition.COLD : NodeCondition.HEALTHY;
  }

  /** Returns whether the node could also take over the traffic of a peer that stops. */
  public boolean hasFullCapacity() {
    return getCondition() == NodeCondition.HEALTHY && !isCompiling;
  }

  public synchronized void setCompiling(boolean isStillCompiling) {
    isCompiling = isStillCompiling;
    startRampIfDue();
  }

  public void beginWarmUp() {
    rampStep = 0;
    applyCondition();
  }

  /**
   * Raises the node's share of the sub-requests to all of it within {@code rampDuration}, which
   * starts once the node is not {@linkplain #setCompiling compiling}.
   *
   * @param isCongested lowers the share by a step in place of raising it, which prolongs the ramp
   */
  public synchronized void finishWarmUp(Duration rampDuration, BooleanSupplier isCongested) {
    pendingRamp = new Ramp(rampDuration.dividedBy(RAMP_STEP_COUNT), isCongested);
    startRampIfDue();
  }

  public void beginStop() {
    isStopping = true;
    applyCondition();
    executor.execute(transferLeaderships);
  }

  void setSlow(boolean isNowSlow) {
    isSlow = isNowSlow;
    applyCondition();
    if (isNowSlow) {
      executor.execute(transferLeaderships);
    }
  }

  private synchronized void startRampIfDue() {
    Ramp ramp = pendingRamp;
    if (ramp != null && !isCompiling) {
      pendingRamp = null;
      runRampStep(ramp, ramp.stepDuration.isZero() ? RAMP_STEP_COUNT : 1, /* setbackCount= */ 0);
    }
  }

  private void runRampStep(Ramp ramp, int step, int setbackCount) {
    rampStep = step;
    applyCondition();
    if (step < RAMP_STEP_COUNT) {
      executor.schedule(
          ramp.stepDuration,
          () -> {
            if (setbackCount < MAX_SETBACK_COUNT && ramp.isCongested.getAsBoolean()) {
              runRampStep(ramp, Math.max(1, step - 1), setbackCount + 1);
            } else {
              runRampStep(ramp, step + 1, setbackCount);
            }
          });
    }
  }

  private synchronized void applyCondition() {
    double share = isStopping ? 0 : (double) rampStep / RAMP_STEP_COUNT;
    setServingShare.accept(
        isSlow ? Math.min(share, ReadMessages.SLOW_NODE_PERCENT / 100.0) : share);
    setFitToLead.accept(getCondition() == NodeCondition.HEALTHY);
  }
}
