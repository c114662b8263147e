package com.kavra.search.acceptance.faults.inject;

import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Routes the traffic between nodes through one proxy for each ordered pair, without privileges.
 *
 * <p>Nodes advertise their names. Each JVM resolves names in a hosts file of its own, where every
 * peer has a loopback address that only this node uses, so the address identifies the sender.
 */
final class ProxyNetwork implements AutoCloseable {
  /** The direction from one node to another. */
  record Link(int sourceIndex, int targetIndex) {
    Link reverse() {
      return new Link(targetIndex, sourceIndex);
    }
  }

  private static final int TRANSPORT_PORT_OFFSET = 1000;

  private final List<LocalNode> nodes;
  private final Map<Link, LinkProxy> proxies = new HashMap<>();
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();

  ProxyNetwork(List<LocalNode> nodes) throws IOException {
    this.nodes = nodes;
    for (LocalNode source : nodes) {
      for (LocalNode target : nodes) {
        var link = new Link(source.index(), target.index());
        int port = getTransportPort(target);
        proxies.put(
            link,
            new LinkProxy(
                new InetSocketAddress(getProxyHost(source), port),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                () -> blockedLinks.contains(link),
                () -> blockedLinks.contains(link.reverse())));
      }
    }
  }

  static int getTransportPort(LocalNode node) {
    return node.httpPort() + TRANSPORT_PORT_OFFSET;
  }

  /** Returns the lines of the hosts file of {@code source}. */
  List<String> getHostsEntries(LocalNode source) {
    return nodes.stream().map(target -> getProxyHost(source) + " " + target.getName()).toList();
  }

  void setDelay(Duration delay) {
    proxies.values().forEach(proxy -> proxy.setDelay(delay));
  }

  void block(List<Link> links) {
    blockedLinks.addAll(links);
  }

  void unblock(List<Link> links) {
    links.forEach(blockedLinks::remove);
  }

  void resetConnections(List<Link> links) {
    links.forEach(link -> proxies.get(link).resetConnections());
  }

  @Override
  public void close() throws IOException {
    for (LinkProxy proxy : proxies.values()) {
      proxy.close();
    }
  }

  private static String getProxyHost(LocalNode source) {
    return "127.0.1." + (source.index() + 1);
  }
}
