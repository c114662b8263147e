package com.kavra.search.cluster.recovery;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An {@code Import} or {@code Restore} entry that a replica has stored but not applied. */
record PendingImport(LogPosition position, boolean hasFiles) {
  /**
   * Omits the entries of a move that is already decided, and those of superseded exports. Called on
   * the writer thread.
   */
  static List<PendingImport> listImports(ShardReplica replica) {
    ShardStateMachine machine = replica.getStateMachine();
    List<PendingImport> imports = new ArrayList<>();
    Set<MoveId> decidedMoves = new HashSet<>();
    List<ShardCommand.InspectImport> inspections = new ArrayList<>();
    replica
        .getGroup()
        .readUnappliedCommands(
            (position, command) -> {
              if (!(ShardEntry.decode(command) instanceof ShardEntry.Command entry)) {
                return;
              }
              if (entry.command() instanceof ShardCommand.Abort abort) {
                decidedMoves.add(abort.move());
              }
              if (entry.command() instanceof ShardCommand.InspectImport inspection
                  && entry.version().isAtLeast(FeatureVersion.V5)) {
                inspections.add(inspection);
              }
              ExportId export = ShardStateMachine.findExport(command).orElse(null);
              if (export != null
                  && !machine.getMetadata().isExportObsolete(export)
                  && inspections.stream().noneMatch(earlier -> earlier.supersedesExport(export))
                  && decidedMoves.add(export.move())) {
                imports.add(new PendingImport(position, machine.getImports().isPrepared(export)));
              }
            });
    return imports;
  }
}
