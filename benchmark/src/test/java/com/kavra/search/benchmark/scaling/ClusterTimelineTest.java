package com.kavra.search.benchmark.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.scaling.ClusterTimeline.Sample;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ClusterTimelineTest {
  @Test
  void countsChangesOfOwnerButNotNewGenerations() {
    ClusterTimeline timeline = new ClusterTimeline("listings");
    timeline.addSample(0, createMap("{'number':0,'shards_by_slot':[1,1,1]}"));

    Sample sample =
        timeline.addSample(
            1,
            createMap(
                "{'number':0,'shards_by_slot':[1,2,3]},{'number':1,'shards_by_slot':[1,2,3]}"));

    assertThat(sample).isEqualTo(new Sample(1, 2, 1, 2, 2, true));
  }

  private static JsonNode createMap(String generations) {
    String json =
        """
        {'rebalancing':true,'indices':[{'name':'listings','generations':[%s]}],'nodes':[
          {'reachable':true,'drained':false,'replica_count':1},
          {'reachable':true,'drained':false,'replica_count':0},
          {'reachable':true,'drained':true,'replica_count':0},
          {'reachable':false,'drained':false,'replica_count':1}]}"""
            .formatted(generations);
    return Json.MAPPER.readTree(json.replace('\'', '"'));
  }
}
