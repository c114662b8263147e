# Power loss on separate machines

## Question

Is an acknowledged write on disk? Delta checkpoints, finalization and the present log are newer than the last test on real disks. A killed process keeps
its page cache, and `FaultyDisk` models only the calls that it intercepts, so one machine cannot answer. Four nodes are the fewest on which a move changes machines.

## Method

Ten clusters of four nodes shared four virtual machines, and so each power loss, which dropped all unsynced data. The build was a302a0102. For 13 minutes, clients recorded
conditional writes, deletes, reads and searches, while partitions moved and an index rolled over. A checker compared each response with the writes that had been acknowledged before it.

A random moment rarely falls into a checkpoint or a finalization. So before six of the eight losses, each node got SIGSTOP at a trigger, and its files were listed.

| Cluster | Trigger | Acknowledged writes |
|---|---|---|
| Writes | One moment of the wall clock | 159,371 |
| Checkpoints, in a build that writes one every 150 entries | A partial checkpoint has linked the base of a delta. It fired in all 12 stops. | 183,032 |
| Moves: 679 were started | Up to 0.3 s after an import begins. 8 of 12 stops had a partial import. | 144,780 |
| Six upgrades from 0.3.0 | The version is required; the map has it; one of two indices has it. Each for the controller, and for all nodes. | 340,702 |

Each machine lost power once alone, and all four lost it four times, once 15 s after a restart. The first loss hit release 0.3.0 in the upgrades, whose files the new release then opened.

## Result

No history had a violation, all copies had equal digests, and every interrupted finalization finished by itself. Nothing needed a fix.

The tenth cluster ran a build without the fsync of its shards' logs, and failed the check. Its nodes found logs shorter than their disk epochs recorded
("ends at entry 0, but this node had stored entry 2043"), and never served again. So that failure is an outage, not a wrong answer.

## Limits

- On these disks any fsync also saves all creations and renames, and no block is half written. [`FaultyDisk`](directory-fsync.md) covers directories.
- An fsync took under a millisecond, so an acknowledgement that only just precedes its fsync would rarely show.
- The clusters shared one file system, where one's fsync may have saved another's data early. The control shows that it did not save the logs.

## An earlier release

Six machines of 4 cores held 2M listings under 1,500 searches and 3,000 updates a second. Each power loss dropped the unsynced data.
No answer was wrong, and the index equalled the naive model afterwards.

| Fault | Through the other nodes |
|---|---|
| One leader loses power, and the other is paused for 19 s | No failed request. Search p99 at most 46 ms in each 5 s; the slowest write took 963 ms. |
| All three replicas of a shard lose power, and restart at once | Searches waited or failed for 10 s. No write failed. |
