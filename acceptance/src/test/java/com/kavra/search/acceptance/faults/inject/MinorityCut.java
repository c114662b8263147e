package com.kavra.search.acceptance.faults.inject;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cli.local.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Cuts the nodes outside the metadata group off from it. They keep reaching each other. */
public final class MinorityCut {
  private MinorityCut() {}

  /** Holds the cut for {@code duration}, and heals it. */
  public static void inject(ProxiedCluster cluster, Duration duration) {
    JsonNode status = cluster.getClients().getFirst().get("/_kavra/cluster").requireSuccess();
    List<String> voterNames =
        status.required("metadata_voters").valueStream().map(JsonNode::asString).toList();
    List<ProxyNetwork.Link> links = new ArrayList<>();
    for (LocalNode source : cluster.getNodes()) {
      for (LocalNode target : cluster.getNodes()) {
        if (voterNames.contains(source.getName()) != voterNames.contains(target.getName())) {
          links.add(new ProxyNetwork.Link(source.index(), target.index()));
        }
      }
    }
    assertThat(links).as("links between %s and the other nodes", voterNames).isNotEmpty();
    cluster.getNetwork().block(links);
    sleepUninterruptibly(duration);
    cluster.getNetwork().unblock(links);
  }
}
