package com.kavra.search.replication.group.state;

import com.kavra.search.model.NodeId;
import java.util.List;

/**
 * The voters that acknowledgements and read barriers count, as of an applied index. They follow the
 * group's own records, not the log's configuration, which takes effect before it is committed.
 *
 * @param index the log index of the record that set {@code current}
 * @param changeNumber the number of the change that the record decided; 0 for the founding voters
 * @param previous the voters before that record
 * @param isConfirmed whether that record is known to be quorum-applied under {@code previous}
 */
public record VoterState(
    List<NodeId> current,
    long index,
    long changeNumber,
    List<NodeId> previous,
    boolean isConfirmed) {
  /** The state before the first leader has recorded the founding voters. */
  static final VoterState UNKNOWN = new VoterState(List.of(), 0, 0, List.of(), true);

  public static boolean haveSameNodes(List<NodeId> first, List<NodeId> second) {
    return first.size() == second.size() && first.containsAll(second);
  }

  public boolean isKnown() {
    return !current.isEmpty();
  }

  /** Returns the voter sets of which the next acknowledgement may need a majority each. */
  public List<List<NodeId>> listAcknowledgingVoters() {
    if (!isKnown()) {
      return List.of();
    }
    return isConfirmed ? List.of(current) : List.of(current, previous);
  }

  public int getMajoritySize() {
    return current.size() / 2 + 1;
  }

  public VoterState withVoters(GroupRecord.Voters record, long recordIndex) {
    return new VoterState(record.voters(), recordIndex, record.changeNumber(), current, !isKnown());
  }

  public VoterState withConfirmation(long recordIndex) {
    return recordIndex == index
        ? new VoterState(current, index, changeNumber, previous, true)
        : this;
  }
}
