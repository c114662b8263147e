# Replicas that differ went unnoticed

## How it showed

Release 0.2.0 replayed entries of 0.1.0 by its own rules. A replica that replayed an entry could accept a write that another had
refused before its checkpoint ([details](bug-lagging-replica-replays-by-wrong-rules.md)). 0.3.0 stopped new cases, but such
replicas stayed different: an answer depended on which one served it. Every file had a valid checksum, so nothing reported it.
Any other nondeterminism, or a bit flip in the heap before a checkpoint, would have had the same effect.

## Design

The leader logs `ComputeDigest`. Each replica takes a snapshot when it applies that entry, and hashes it on the background executor.
The leader polls the digests and logs `RecordComparison`. A replica that applies it and has another digest than the majority
writes a marker file and closes. The existing repair of a damaged log then removes it, moves it to `quarantined-replicas/`, and copies it.

| Question | Choice | Rejected |
|---|---|---|
| How to hash | The sum of one XXH3 for each document, tombstone and counter. Replicas have different leaves and orders, and a sum needs no sort. | A digest that each write updates: it costs every write the old source, and describes what was applied, not what is stored. |
| Who decides that a replica differs | The replica, from the logged majority digest and its own in memory | A list of node ids: a node whose replica was replaced meanwhile would discard a correct copy. |
| Where the schedule is kept | In the shard's log and checkpoint, so a new leader resumes, and daily restarts neither skip nor repeat a scan | A timer from the start of the process; the cluster map, which would change once for each shard and day |
| Whose digests count | A majority of the voters, and at least two replicas | All replicas: many search replicas can be copies of one wrong checkpoint. |
| How to repair | Remove the replica from its group and add it again | Installing a checkpoint in place: it needs the disk and heap of two copies. |
| What an absent replica means | `incomplete`, and a repetition when it is back. It does not end an earlier `no_majority`. | Waiting for it: the node compares one shard at a time. |

The majority is not proof: if two of three replicas replayed by the wrong rules, the correct one is replaced. Nothing records which
replica answered a client under 0.2.0, so agreement is all that can be restored.

A replica that differs serves until the result is logged. A joiner can copy it in that time, so the comparison is repeated after
every outcome but `equal`.

The snapshot keeps 16 bytes for each value that is overwritten during the scan, and those count towards the write buffer. The scan
fails at an eighth of the buffer's limit, so that it does not fill the buffer.

## Cost

The digest of 20M listings with descriptions at 10% took 40, 27 and 23 s of one thread's CPU on a busy machine. The first run read its sources from
the disk, and took 53 s. One digest of 40M listings took 70 s, and 74 s of CPU, on a busy machine. One of 150M was stopped before it finished.

## Tests

- `ReplayLimitTest.finalizationDetectsReplicasThatDivergedUnderRelease2` builds the original divergence. It replaces an
  expected failure that asked two state machines without a network to converge, which no design can satisfy.
- `ComparisonScenarioTest` repairs a follower, a leader and a search replica, across crashes, and covers the case without a majority.
- `ComparisonIT` rewrites a document in one process's log, with valid checksums, and awaits its repair. The same change under benchmark traffic
  on 20,000 listings was repaired within 10 s of the result, twice. In four runs with faults, moves, snapshots, widenings or a rolling upgrade,
  2,569 comparisons were `equal`, 12 `incomplete`, and none differed.
- `ReplicaComparisonChecker` fails a simulated run in which any comparison reports a difference. Half of the random runs and all
  snapshot runs compare every second.
- `DigestTaskTest` and `ReplicaAgreementTest` show on the real engine that flushes, merges, restarts, exports and concurrent
  writes keep the digest, and that each part of a document changes it.
