package com.kavra.search.cluster.membership;

import com.google.common.collect.EvictingQueue;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.membership.MembershipMessages.JoinRequest;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this node with the controller through seeds and known members, trying them in turn. The
 * request is idempotent and returns the newest map, so it also serves a member that has lost touch.
 *
 * <p>Confined to the control executor.
 */
final class ClusterJoiner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final int ATTEMPTS_PER_WARNING = 30;
  private static final int MAX_FORMER_MEMBER_COUNT = 16;

  private final NodeEnvironment environment;
  private final LocalClusterMap localMap;
  private final NodeInfo localNode;
  private final List<NodeId> formerIds;
  private final List<InetSocketAddress> seeds;
  private final Queue<InetSocketAddress> formerMembers =
      EvictingQueue.create(MAX_FORMER_MEMBER_COUNT);
  private boolean joining;
  private boolean stopped;
  private int attemptCount;

  ClusterJoiner(
      NodeEnvironment environment,
      LocalClusterMap localMap,
      NodeInfo localNode,
      List<NodeId> formerIds,
      List<InetSocketAddress> seeds) {
    this.environment = environment;
    this.localMap = localMap;
    this.localNode = localNode;
    this.formerIds = formerIds;
    this.seeds = seeds;
  }

  /** Starts sending join requests until one succeeds, unless that is in progress. */
  void requestJoin() {
    if (!joining) {
      joining = true;
      attemptCount = 0;
      sendRequest();
    }
  }

  /** A removed node that returns with its disk must learn of that before it runs a recovery. */
  void addFormerMember(NodeInfo node) {
    formerMembers.add(node.getTransportAddress());
  }

  void stop() {
    stopped = true;
  }

  private void sendRequest() {
    List<InetSocketAddress> contacts = getContacts();
    if (stopped || contacts.isEmpty()) {
      return;
    }
    InetSocketAddress contact = contacts.get(attemptCount++ % contacts.size());
    JoinRequest request = new JoinRequest(localNode, localMap.getMap().getClusterId(), formerIds);
    environment
        .transport()
        .sendToAddress(contact, MembershipMessages.JOIN, request, JOIN_TIMEOUT)
        .whenCompleteAsync(
            (map, failure) -> {
              if (failure == null) {
                joining = false;
                localMap.applyUpdates(List.of(map));
                return;
              }
              Throwable cause = KavraException.unwrap(failure);
              boolean isRejection =
                  cause instanceof KavraException error
                      && error.getType() == ErrorType.ILLEGAL_ARGUMENT;
              if (isRejection || attemptCount % ATTEMPTS_PER_WARNING == 0) {
                LOGGER.warn(
                    "Cannot join the cluster through {}:{}: {}",
                    contact.getHostString(),
                    contact.getPort(),
                    cause.getMessage());
              }
              environment
                  .executor()
                  .schedule(isRejection ? JOIN_TIMEOUT : RETRY_DELAY, this::sendRequest);
            },
            environment.executor());
  }

  private List<InetSocketAddress> getContacts() {
    ClusterMap map = localMap.getMap();
    Set<InetSocketAddress> contacts = new LinkedHashSet<>();
    map.getMetadataGroup()
        .getHosts()
        .forEach(host -> contacts.add(map.getNode(host).getTransportAddress()));
    contacts.addAll(seeds);
    map.getNodes().forEach(node -> contacts.add(node.getTransportAddress()));
    contacts.addAll(formerMembers);
    if (map.getVersion() == 0) {
      contacts.remove(localNode.getTransportAddress());
    }
    return List.copyOf(contacts);
  }
}
