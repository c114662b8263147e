package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.replication.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * An unapplied {@code Import} entry whose files a replica lacks, and after which its log activates
 * the partition. The writes that follow need its documents.
 *
 * @param nextSequenceNumber the partition's counter in those files
 */
record MissingImport(long logIndex, ExportId export, long nextSequenceNumber) {
  /**
   * Returns them in log order, and starts to apply the entries before the first. Those are
   * committed, since a source activates only a committed import. Called on the writer thread.
   */
  static List<MissingImport> startReplay(ShardReplica replica) {
    List<MissingImport> imports = listImports(replica);
    PendingImport.listImports(replica).stream()
        .map(PendingImport::position)
        .filter(position -> !imports.isEmpty() && position.index() == imports.getFirst().logIndex())
        .forEach(replica.getGroup()::applyEntriesUpTo);
    return imports;
  }

  private static List<MissingImport> listImports(ShardReplica replica) {
    Set<LogPosition> positions =
        PendingImport.listImports(replica).stream()
            .filter(pending -> !pending.hasFiles())
            .map(PendingImport::position)
            .collect(Collectors.toSet());
    SortedMap<Long, ExportId> exportsByIndex = new TreeMap<>();
    Map<MoveId, Long> firstSequenceNumbers = new HashMap<>();
    Set<MoveId> activatedMoves = new HashSet<>();
    replica
        .getGroup()
        .readUnappliedCommands(
            (position, command) -> {
              if (!(ShardEntry.decode(command) instanceof ShardEntry.Command entry)) {
                return;
              }
              if (entry.command() instanceof ShardCommand.Import request
                  && positions.contains(position)) {
                exportsByIndex.put(position.index(), request.export());
              }
              if (entry.command() instanceof ShardCommand.ChangeCommand change) {
                // A source starts each batch at the counter that the target has reported.
                firstSequenceNumbers.putIfAbsent(
                    change.move(), change.changes().firstSequenceNumber());
              }
              if (entry.command() instanceof ShardCommand.Activate activation) {
                activatedMoves.add(activation.move());
              }
            });
    List<MissingImport> imports = new ArrayList<>();
    exportsByIndex.forEach(
        (logIndex, export) -> {
          if (activatedMoves.contains(export.move())) {
            imports.add(
                new MissingImport(
                    logIndex, export, requireNonNull(firstSequenceNumbers.get(export.move()))));
          }
        });
    return imports;
  }
}
