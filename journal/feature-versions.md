# Feature versions and rolling upgrades

**Problem.** An upgrade restarted the whole cluster and could not be undone. Rolling had to work from the released 0.3.0, which
knows nothing of versions: it requires handshake version 3, logs write batches undecoded, and drops unknown map fields.

## Where a shard's version lives

| Option | Outcome |
|---|---|
| A `SetFeatureVersion` command for each shard | Not built. New shards, moves, restores and recoveries would each have to send it, and each search and write batch would need a version field, or a coordinator and a shard could compile one query differently. |
| Leaders stamp entries with their map's version | Not built. It covers new shards and recoveries, but not searches. |
| **A component of `IndexSchema`** | Chosen. `ChangeSchema` is logged on every shard, all those paths already carry the schema, and shards refuse other epochs. No request changed. It costs one schema change for each index. |

The map has two versions. With one, a member that was rolled back just after the check would meet new formats. So the map first
only requires the version, and uses it once every member has stored that map under a header that 0.3.0 refuses.

## What the 0.3.0 binary allows

- It ignores bytes after its handshake. The leading version field is now the minimum, so after finalization it logs "protocol version is 4, expected 3".
- It cannot report its release over the transport. A node that answers `membership.probe` but not `upgrade.get_release` counts as 0.3.0. A lost message can mislabel a node, which only refuses a finalization.
- Its controller cannot decode the finalization request, so the node that receives it checks the members.
- It closes its HTTP port at SIGTERM without failing `/_ready`. The test, like an operator, takes such a node out of rotation first. From 0.4.0 on, following `/_ready` is enough. The delay is skipped on a node that nobody probes.

## Goldens

Hand-written samples would miss new types. The test finds message types by reflection, generates 500 seeded values of each, and
keeps those that show a new record, component or enum constant: 600 KB for version 3. It stores the decoded scalars too, because a
round trip cannot see a swap in both reader and writer. Version 3 was recorded by compiling the test against the jars of 740e0825,
with `EntryVersion` for `FeatureVersion`. The goldens pin Smile names, so no record needed an annotation.

Log files, the session table, frames and the bodies of engine files were added later, from fixed values on the same jars. Twelve
runs of 0.3.0 gave one hash for five of the eight engine formats, one length for postings and segment metadata, and two lengths for the
term dictionary. The co-occurrence file has no golden.

## Removing old entries

A checkpoint alone removes nothing: 32 MiB of log are retained, and only whole files are deleted. A restart would find the old
entries again, and send them to a joiner. So a replica that has applied a command below its shard's version starts a new log file, writes a
checkpoint, and releases the files before it. No marker is stored; after a restart the first command of the log shows whether that is
still to do. A lagging follower or a checkpoint lease delays the deletion. The test's first guess of 10 s failed in 7 of 40 cases that pass within 30 s.
An eighth was a bug: the new file started after an uncommitted entry, whose replacement deleted that file. The metadata log is left alone, since its entries have no versioned rules. `finalized` does not wait for the deletion, so a release that
drops the old rules must still refuse such an entry.

## The JDK's Unicode data

Refusing every other JDK would make a JDK upgrade impossible, and a warning would leave replicas to differ. So a node refuses by
default, and `analysis.allow_unicode_change` overrides that. Time zone data changes with patch releases, and is left out.
The tests use invented fingerprints, and no second JDK.

## Results

| Run | Result |
|---|---|
| `UpgradeScenarioTest`: 8 steps, 5 faults | No violation |
| `RollingUpgradeIT`, 3 nodes on 4 cores, 274 s | 259,499 writes (105,324 refused and 917 unknown, from clients that also address stopped nodes), 20,646 reads and 240 moves: no violation. 3,156 writes and searches through ready nodes: no failure. |
| The same with 5 nodes, 737 s | 632,555 writes (245,177 refused, 11,873 unknown), 63,322 reads and 648 moves: no violation. 5,530 writes and searches through ready nodes: no failure. |

## The roll as a benchmark

`--scenario rolling-upgrade` first ran as a functional check: five nodes and the load generator on three overloaded cores, with
20,000 listings and 50 searches a second. All 15 restarts and the finalization completed with no wrong answer. 58 searches timed out in the
first 5 s, on cold nodes of 0.3.0 before any restart, and no request failed later. The phases' p99 of 61 to 778 ms for searches and
171 to 639 ms for writes says nothing about the limit of 50 ms at half of the peak.

It then ran once on a quiet machine: five nodes of 4 cores and 8 GB, at 6,709 searches and about 13,400 updates a second, half of the peak of 0.3.0.
Our time limit ended it during the second roll forward, so that phase, the finalization and the final check of the documents are missing.

| Phase | Failed requests | p99 of searches, writes, ms | Worst 5 s window | Windows over 50 ms |
|---|---|---|---|---|
| Roll forward, 240 s | 0 | 26.9, 41.5 | 86, 942 | 7 |
| Roll back, 255 s | 0 | 19.7, 45.8 | 34, 926 | 7 |

Each phase meets the limit as a whole. Most missed windows follow the start of a move, a snapshot and a stop. Once in each phase, writes waited about a second.

A complete run on a busy machine, with 200,000 listings and 1,000 searches a second, had no failed request or wrong answer, and six windows with such a wait. The logs show two causes.
Three times, a stopping node of 0.3.0 transferred a leadership, got it back from the controller within 0.3 s, and exited, so its group waited for an election.
Twice, a controller of 0.3.0 made a rolled-back node the leader 1.5 s after its start. The sixth is unexplained. Nodes of this release also accepted leaderships from such a controller while they were
cold or stopping. They [now refuse](node-health.md#who-may-receive-a-leadership).

A run with that change reached the finalization, with no wrong answer and no failed write. Its six shared cores were overloaded before the first restart, and 19 to 37%
of each phase's searches failed, nearly all with 429, so it says nothing about latency. No node of this release received a leadership while it stopped, or before it opened HTTP. Nodes of 0.3.0 did five times:
four times from 0.3.0, and once from a new node that returned another shard than the one it had just received. That rule now covers all groups of a node.

### A complete run at half of a measured peak

Five nodes of one core, with the options of shared nodes and 400,000 listings, rolled from 0.3.0 to c52e36c2. The peak of 0.3.0 was 1,677 searches a second, and the rate 839. One run:

| Phase | Searches with 429 | Failed writes | p99 of searches, writes, ms | Shard-side CPU a search, µs |
|---|---|---|---|---|
| Roll forward, 225 s | 0 | 0 | 87, 121 | 1,129 |
| Roll back, 235 s | 6,786 (3.4%) | 0 | 164, 119 | 1,495 |
| Roll forward again, 265 s | 2,059 (0.9%) | 0 | 144, 111 | 1,536 |
| Finalization, 25 s | 657 (3.1%) | 0 | 261, 164 | 1,580 |

No answer was wrong, and every phase missed 50 ms. The rise in CPU a search was not traced. Other work began on the machine after the peak was measured, so the rate may have been well above half of it.

## One failed write

One of five runs of `RollingUpgradeIT` failed a single-item bulk request, before the test printed errors. The shard's log dates it. Its last
write has the time 36.190 s. At 36.223 s, at the request of a controller of 0.3.0, the leadership passed to a node of this release that
finished opening that replica only at 36.280 s. The next write is in no log, and the test went on within 4 s, so it was refused and did not time out.

The error was not found. The logs exclude a full disk, and the workload is too small to fill a send queue or a write buffer. Nine more runs of that
code passed. So did over 90,000 writes to 12 shards during 17 restarts of one node under a controller of 0.3.0.
The transfer itself [no longer happens](node-health.md#who-may-receive-a-leadership).
