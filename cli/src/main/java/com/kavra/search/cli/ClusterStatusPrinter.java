package com.kavra.search.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Range;
import com.google.common.collect.TreeRangeSet;
import java.io.PrintStream;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Prints the answer of {@code GET /_kavra/cluster} as text. */
record ClusterStatusPrinter(PrintStream output) {
  void printStatus(JsonNode status) {
    output.printf(
        "%nHealth %s, controller %s%s%n",
        getText(status, "health"),
        getText(status, "controller"),
        status.path("rebalancing").asBoolean() ? ", rebalancing" : "");
    status.path("nodes").forEach(this::printNode);
    status.path("indices").forEach(this::printIndex);
    output.printf("%nMoves: %d%n", status.path("moves").size());
    status.path("moves").forEach(this::printMove);
  }

  private void printNode(JsonNode node) {
    output.printf(
        "  %-9s %-11s zone %s, %s replicas, %s leaders, %s%n",
        getText(node, "name"),
        node.path("reachable").asBoolean() ? getText(node, "state") : "unreachable",
        getText(node, "zone"),
        getText(node, "replica_count"),
        getText(node, "leader_count"),
        formatContent(node));
  }

  private void printIndex(JsonNode index) {
    output.printf(
        "%nIndex %s: %s, %s%s%n",
        getText(index, "name"),
        getText(index, "health"),
        formatContent(index),
        index.path("exact_count").asBoolean() ? "" : " in the shards that have reported");
    for (JsonNode shard : index.path("shards")) {
      output.printf(
          "  shard %s: %s, leader %s, replicas %s, %s%n",
          getText(shard, "id"),
          getText(shard, "health"),
          getText(shard, "leader"),
          shard.path("replicas").valueStream().map(JsonNode::asString).collect(joining(" ")),
          formatContent(shard));
    }
    index.path("generations").forEach(this::printGeneration);
  }

  private void printGeneration(JsonNode generation) {
    output.printf(
        "  generation %s: %s%n", getText(generation, "number"), getText(generation, "state"));
    JsonNode shardsBySlot = generation.path("shards_by_slot");
    Map<Integer, TreeRangeSet<Integer>> slotsByShard = new TreeMap<>();
    for (int slot = 0; slot < shardsBySlot.size(); slot++) {
      slotsByShard
          .computeIfAbsent(shardsBySlot.get(slot).asInt(), _ -> TreeRangeSet.create())
          .add(Range.closedOpen(slot, slot + 1));
    }
    slotsByShard.forEach(
        (shard, slots) ->
            output.printf(
                "    shard %d holds slots %s%n",
                shard,
                slots.asRanges().stream()
                    .map(ClusterStatusPrinter::formatRange)
                    .collect(joining(","))));
  }

  private void printMove(JsonNode move) {
    JsonNode remainingMillis = move.path("estimated_remaining_millis");
    output.printf(
        "  %s %s-%s, shard %s to %s: %s, %s of %s, time left %s%n",
        getText(move, "index"),
        getText(move, "generation"),
        getText(move, "slot"),
        getText(move, "source_shard"),
        getText(move, "target_shard"),
        getText(move, "phase"),
        formatBytes(move.path("copied_bytes")),
        formatBytes(move.path("total_bytes")),
        remainingMillis.isNumber()
            ? Math.ceilDiv(remainingMillis.asLong(), 1000) + " s"
            : "unknown");
  }

  private static String formatRange(Range<Integer> slots) {
    int last = slots.upperEndpoint() - 1;
    return slots.lowerEndpoint() == last
        ? Integer.toString(last)
        : slots.lowerEndpoint() + "-" + last;
  }

  private static String formatContent(JsonNode holder) {
    return "%,d documents, %s"
        .formatted(holder.path("document_count").asLong(), formatBytes(holder.path("size_bytes")));
  }

  private static String formatBytes(JsonNode byteCount) {
    return "%,.1f MB".formatted(byteCount.asLong() / 1e6);
  }

  private static String getText(JsonNode parent, String name) {
    return parent.hasNonNull(name) ? parent.get(name).asString() : "none";
  }
}
