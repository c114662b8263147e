package com.kavra.search.replication.group.state;

/**
 * What readers of a replica can see. Replaced as a whole, after the state machine has published.
 *
 * @param isRecovered whether the replica has applied a read index that it requested after it was
 *     opened. Until then {@code appliedIndex} may be lower than one it reported before a restart.
 */
public record PublishedState(long appliedIndex, VoterState voters, boolean isRecovered) {}
