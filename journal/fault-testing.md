# Fault testing on real processes

## Problem

The simulation replaces Lucene, HTTP, Netty, threads and the disk, and its checkers look inside the
replicas. The promises needed a second check that shares no code and no assumption with the
implementation. It was written from the promises and the REST API, independently of the
cluster's code.

## Checking a history

| Option | Verdict |
|---|---|
| A general linearizability search | Not built. Reads are deliberately not linearizable: an unacknowledged write may appear and disappear. The search is also exponential in the unknown outcomes, and a round has about a thousand. |
| Counters that only grow | Not built here, since the acceptance tests have one. It cannot tell which write was lost, or see a refused write that applied. |
| Replay by `_version` | Chosen. Each stored value names its write, and each answer has a version, so a document's order is known without a search. A round of 200,000 writes is checked in seconds. |

Trusting the server's versions is safe because they are checked too: each has one write, each write has
one, and they agree with real time.

A write with an unknown outcome is what makes a checker lenient. One unknown delete could excuse the
document's absence for ever. So the workload ends by writing every key. That reveals the final version,
and an unknown write is an excuse only where the versions have a gap for it.

## Cutting the network

Namespaces with packet filters need privileges that CI may lack. A proxy in front of each node needs
none, but every connection comes from 127.0.0.1, so it cannot tell the senders apart. Giving each JVM its
own `jdk.net.hosts.file` solves that: each sender reaches its peers at a loopback address of its own. The
proxy holds bytes and delivers them late, which also tests delayed messages. It cannot drop only TCP
acknowledgements, so real one-way packet loss was tested on separate machines.

## Can the test fail?

The first version passed at once, which proved little. Six bugs were put into the shipping code, each
run on four nodes with one seed.

| Bug | Violations, first workload, 13 faults | With read-back clients, 26 faults |
|---|---|---|
| Lose writes made during a move's copy | 5,655 | not run |
| Forget the seal in a move | 2,388 | not run |
| Report an unknown outcome as refused | 679 | not run |
| Skip the read barrier | **1**, in 9,398 reads | 87 |
| Search a fenced partition | **0** | 1 |
| Acknowledge before quorum-applied | **0** | **0** |

The wrong guess was that steady readers on a cut-off node would see stale data constantly. The likely
reason that they do not: a search needs every shard, so they spend the fault blocked on one that the
node lacks. Each node now has a client that reads its own write back at once, with a 100 ms timeout.

The last bug is still missed. It needs a follower that has stored an entry and not applied it, at the
moment when a barrier avoids the leader. The simulation catches it, so both tests are needed.

Three more blind spots came from reading the logs and the workload, not from failures:

- The recorded documents were too small to fill a buffer chunk. Large unrecorded documents now cause
  flushes and merges.
- Five of eight inverted bytes in one run landed in the files of imports, and none in a log. The kind of
  file is now drawn first.
- Every page had room for all matches, so no search could end early. A top-10 search by price was added.

Two runs ended through errors of the test, and were repeated with the same seed. One did not expect a
node to close its HTTP port for two seconds while it changes its identity. In the other, a restarted
node's port was taken, on a machine whose ephemeral range starts at 16384.

## Second review

The first of those two fixes swallowed every I/O error of the drain step, including a node that hangs for two
minutes. Now a timeout fails the test, and after any other error the node must leave the cluster map under its
old id, which is the only legal reason for a closed port.

Listing the promises against the workload showed what the speed work had put out of its reach:

| Not reached | Why | Added |
|---|---|---|
| Pruning by score, and the cache of rankings | No read cut a page by score | A top-10 search by relevance. Titles have equal lengths and repeat one word 1 to 8 times, so the order is known under any statistics, and equal counts must score equally on all shards. |
| Positions and conjunctions | One-word queries only | Phrase and all-words filters |
| Recorded documents in merged segments | Each was rewritten too often to outlast several flushes | A fifth of the keys get only numeric updates |
| Bitmaps, lists and score tiers of real segments | A shard had 300 documents with the recorded terms | 60,000 small documents that share them |
| Writes that are prepared on several threads | A bulk had at most 24 recorded writes | One of 1,200 every 2 s, which changes its hot keys many times |
| The optimizing compiler and vector instructions | Every node ran with the small-footprint options | Two nodes of the long run use those of production |

In a first round a node's counters showed 7,000 cache hits and 100 ranking hits within 30 s of its start, and
shards of 10,000 to 16,000 documents in 3 to 8 segments.

That round ended with no violation but without recovering: a node had exited with code 129. It had been stopped
by SIGSTOP at the moment when the shell that started the test ended, and was sent SIGHUP. The same seed passed
under `setsid`. The test now prints exit codes, and a node logs that it is stopping.

## Results

No run of the shipping code broke a promise. Each series used new seeds. A cluster's processes shared one
8-core virtual machine, which checks about 10 faults a minute.

| Commit | Workload | Clusters | Faults |
|---|---|---|---|
| fab28f4 | First, with large documents | 9, of 3 to 6 nodes | 942 |
| Up to 8b178a7 | With read-back clients; top-10 searches in four | 15, of 3 to 7 nodes | 1,621 |
| d0c03a8, after the speed work | Final | 10, of 3 to 7 nodes | 783 |
| 78767c0, after a change to the fan-out | Final | 10, of 3 to 5 nodes | 263 |

These used the workload of the second review, on 5 to 10 busy cores for each cluster:

| Commit | Clusters | Faults | Writes sent | Reads | Moves | Rollovers | New simulation seeds |
|---|---|---|---|---|---|---|---|
| Four, while postings and the write path were replaced | 4, of 4 or 5 nodes | 120 | 641,000 | 105,000 | 844 | 132 | 1,000 |
| be4f0a4 | 2, of 4 and 5 nodes | 159 | 1,282,000 | 118,000 | 1,086 | 140 | 8,000 |
| 16c100e, after two changes to the scheduler | 2, of 3 and 5 nodes | 80 | 559,000 | 69,000 | 531 | 63 | 600 |

The runs at be4f0a4 were stopped for lack of time just after their third round had been checked. One change to the
product came after 16c100e, a faster scan of sparse columns, which only the engine's tests have checked.

On five separate machines, `RunningClusterIT` passed at fab28f4 and at d0c03a8 under power loss on one
node and on all, two-way and one-way partitions, a slow disk, a clock jump, and a full disk on one node
and on all. A destroyed and replaced machine was tested only at fab28f4. Power loss was not tested again after
the segment files and the deletion of log files had changed.

## Third review

It followed the new search coordinator, postings, write budget, search replicas and snapshots, and was done independently
of their code. The workload now has power loss, I/O errors, hung disks, search replicas and replaced indices.

Reading found one fault that no run could reach, because every run starts from empty disks. After an upgrade from 0.1.0,
replicas with different checkpoints [deferred different writes](write-budget.md#fields-that-are-mapped-later), and so lost
acknowledged ones. cf4a6f9 fixes it. No run below broke a promise. Each cluster had 5 to 8 cores of an overloaded machine.

| Commit | Seeds, on 4 and 5 nodes | Faults | Writes sent | Reads | Moves | Rollovers | Simulation seeds |
|---|---|---|---|---|---|---|---|
| cf4a6f9 | 8104, 8105 | 124 | 1,456,000 | 116,000 | 804 | 175 | 1,500 from 8,100,000 |
| afddf0a | 8204, 8205 | 136 | 1,390,000 | 120,000 | 805 | 138 | 2,500 from 8,200,000 |

`OperationsSimulationTest` passed 100 seeds from 8,150,000 at cf4a6f9. `SnapshotFaultIT` (seed 8160, 19 faults) and
`LostMajorityIT` passed at c920e83. One edit of `DeliberateBugTest` did not compile; with that repaired, all 16 bugs are caught.

At afddf0a, 17,443 random searches got equal responses from an index of 20 shards and from one of a single shard, with
80,000 or 700,000 documents, during 750 moves, 21 rollovers and updates of fields that they did not read. The fields that they
read changed between batches. They covered ties, sorts, later pages, `search_after`, count limits, `collapse`, `rescore` and
aggregations. Another 164 agreed with a separate implementation of BM25 and of a sort by price.

A first wave needs 64 million documents, so no fault test reached it. For 13,307 of those searches, its minimum shard size
and cost in `QueryPhase` were set to 0.

Ending a fan-out's backoff outside its scope, as before 454f9bd, fails 35 of the 62 cases of `FanOutTest`.

## After the last budget fix

At 4e4906ed the long fault test passed 35 faults with a new seed. A run of 300 new simulation seeds failed at seed 77100237:
I11, "node-4 opened shard-5 under the id of its lost disk". In the trace the node's disk was rolled back, it deleted its three old
replicas, and then it opened a replica of a shard that it had never opened before. The first guess was that the checker was too strict. It was
[a fault of the system](membership.md#former-peers).

`FailedSyncTest` and `DamagedSegmentIT` both fail on the engine of a4a4688.

## Fourth review

It followed a write, a search and a move through the code, and closed two gaps of the third:

- **Large indices.** Two settings lower the limits for searching in two waves and for clustering segments. Every second node of
  the fault test has them, so each history mixes both kinds of node.
- **Upgrades.** One history now starts on release 0.1.0 and continues, on the same data directories, with the current build.

Reading found more than running did. None of these bugs showed in a run, and each now has a test.

| Bug | Test |
|---|---|
| After an I/O error or a full disk at restart, the target of a move deleted its only copy of the imported partition. | `MoveApplierTest` |
| After a change of `norms` or of the similarity, cached rankings and score tiers gave wrong hits. | `ScoringChangeTest` |
| `_delete_by_query` continued in an index that had replaced the one it searched, and could answer 429 or 503 after it had deleted documents. | `QueryDeletionTest` |
| A moved document that the analyzer refused would have stopped every replica of the target. | `OmittedFieldsTest` |
| Replicas indexed late fields differently when they replayed a move from a log of 0.1.0. | `WriteBudgetTest` |

No run broke a promise. Each cluster shared an overloaded machine.

| Commit | Seed | Faults | Writes sent | Reads | Moves | Rollovers |
|---|---|---|---|---|---|---|
| 2865d818 | 9101, across an upgrade | 19 | 233,000 | 32,000 | 185 | 33 |
| 0d55e11f | 9102 | 38 | 327,000 | 42,000 | 232 | 35 |
| 8fc4fda9 | 9104 | 38 | 303,000 | 33,000 | 187 | 35 |
| 8fc4fda9 | 9105, across an upgrade | 19 | 266,000 | 43,000 | 224 | 39 |

`UpgradeIT`, `SnapshotFaultIT` (seed 9103) and `GroupFaultTest` (4,000 seeds from 9,300,000) passed at addab856.
`SearchPropertyTest` passed 30 seeds from 9501 at b7a7eebe.

## Fifth review

It read the changes to replication, writes, moves, file copies, storage and search since 7b511729, independently of their code.
No run lost a write or gave a wrong answer.

| Bug | Found by | State |
|---|---|---|
| A token filter that threw on one text stopped the shard's replica at each replay. | 14,644 random analyzers | Fixed in ee91aa54 |
| A search with aggregations that timed out before its last reply left a snapshot pinned for up to 2 minutes (I12). | `MultipliedLimitsIT`, seed 114, in two of three runs of 40 rounds | Fixed in dd6b6626, and absent from two runs since |
| Another client's simple search got 429 during 12 concurrent nested `_msearch` requests (P4). | One of those two runs, on shared cores | Open in release 0.2.0 |
| After a bulk load of 3M listings, 181 to 550 simple searches got 429 in the first warm-up step, at 375 a second. | All three runs for P4 below | Open in release 0.2.0 |

| Commit | Seeds | Faults | Writes sent | Reads | Moves | Rollovers | Simulation seeds |
|---|---|---|---|---|---|---|---|
| 67efea72 | 9704, 9705 and 9708, on 4, 5 and 3 nodes; 9706 across an upgrade | 160 | 2,070,000 | 114,000 | 1,217 | 193 | 3,000 from 9,700,000 |
| dd6b6626 | 9804; 9806 across an upgrade | 46 | 520,000 | 40,000 | 400 | 60 | 800 from 9,800,000 |

At 67efea72, `SnapshotFaultIT` (seed 9707) and `OperationsSimulationTest` (60 seeds from 9,750,000) passed. 1,952 searches with nested fields
and facets and 88,000 GETs agreed with a separate model, during 64 moves and 5 restarts.

P4 was measured twice at 67efea72 or just before, and once at dd6b6626: `--scenario expensive-searches --expensive-percent 20` on three nodes of two
reserved cores, with 3M listings and 3,000 searches a second. Scans asked for 4.4 to 5.2 times the free CPU. Simple p99 was 7.9 to 9.0 ms with them and 6.1 to 9.2 ms
without, and only scans failed, with 429. The scenario still missed limits: scans used 65%, 71% and 65% of the free CPU, against 70%, and the disguised phrases
were too cheap at this size to overload anything.

The changed checkers of I5, I6 and I11 are as strict as before. `writeInFlightFollowsTheReplacementOfItsIndex` had failed with an unknown outcome, which the promises allow.

## Release 0.3.0

These ran on 245335d0, the last change to the product, each on 4 to 6 cores of one busy machine. None showed a violation.

| Test | Seed | Size |
|---|---|---|
| `FaultToleranceIT`, three voters | 4101 | 82 faults, 1,061,000 writes sent, 105,000 reads, 661 moves |
| `FaultToleranceIT`, every copy votes | 4104 | 41 faults, 900,000 writes sent, 81,000 reads, 344 moves |
| `RunningClusterIT`, five local processes with kills, pauses and restarts | 4103 | 300 s, 373,000 writes sent, 43,000 reads, 372 moves |
| `SnapshotFaultIT` | 4102 | All three cases |
| `LostMajorityIT`, `StoppedLogUpgradeIT`, and `UpgradeIT` from 0.1.0 and 0.2.0 | | All cases |
| `LastingFaultTest`, each fault at each step | 19350, 20000, 61000 | 3,076 cases |
| `bin/simulate` | From 4,100,000 | 600 seeds |

The default of 500 faults was not run. An independent tester (a model) saw two further symptoms once each; the README lists them. Three suspicions
about `kavra recover` are untested:

- A copy that an interrupted recovery closed does not count as possibly having an import's files.
- A peer's downloaded files are not used if its log lacks the `Import` entry.
- Overlapping recoveries share the temporary file of `writeExpelledNodes`, which may explain one `NoSuchFileException`.

## Release 0.4.0

An independent checker (a model) recorded histories of real processes, with its own harness.

### Finds

| Find | Evidence | State |
|---|---|---|
| A shard with two intact voters stays without a leader | One node lost its disk, and was rolled back 15 s later. Both intact logs ended in a configuration of four voters, with both ids of that node, because a voter change adds before it removes. In simulation a second loss does this in 4 of the change's last 60 ms, and not after it. | [Fixed](node-health.md#a-second-disk-loss-during-a-repair) |
| Phrases that look cheap delay simple searches (P4) | Three nodes of 2 cores; phrases of 20 terms with a slop, on 800 documents of 2,000 tokens. Simple p99 on another index was 10 ms alone, 59 and 79 ms beside 20 clients, and 397, 399 and 652 ms beside 150, with p50 at 61 to 96 ms. With a cheap phrase from those 150, p50 was 4 and 5 ms, and p99 189 and 23 ms. Release 0.3.0 gave 339 and 344 ms. No simple search failed; four phrases got 503 in place of 429. | [Reduced to 58 to 71 ms](admission.md#a-flood-of-sloppy-phrases) |
| A joining node answered a point in time with 400 | Its empty map has feature version 3. | Fixed in a2f83360 |
| With the serial collector, an empty node refused large bulks | `MaxNewSize=2g` left a 384 MB heap an old generation of 64 KB. | Fixed in c58813d5 |

### Histories

Beside the earlier workloads, concurrent scripts increment three counters in each document, and derive its other fields from them. The acknowledged and the
unknown increments then bound every hit, count, order and facet: of live searches with locations and filtered aliases, of points in time, and of restored snapshots.
The checks detected all 23 kinds of corrupted history. Faults were kills, pauses, slow nodes, cuts, and emptied, rolled-back or damaged disks of one node, during moves, rollovers, joins and drains.

These ran on b3691e93, two at a time on 9 cores of an overloaded machine. None had a wrong answer or showed a lost write.

| Seed | Run | Faults | Moves | Acknowledged scripts | Result |
|---|---|---|---|---|---|
| 9101 | Default settings | 23 | 74 | 38,051 | **Failed:** the first find, so that index's final state was not read |
| 9102 | Search replicas that the planner added; only the scripts' workload | 16 | 52 | 93,396 | Passed |
| 9103 | Upgrade from 0.3.0 | 16 | 362 | 60,584 | Passed |
| 9104 | Two waves and clustered segments | 22 | 105 | 101,386 | **Failed:** health was green, but a drain of two nodes ended only after the limit of two minutes |
| 9105 | The phrases, then the loss of all voters and a recovery from a search replica | 1 | 8 | 58,998 | The recovery passed. **Failed:** simple p99 rose from 122 to 1,701 ms, and 161 phrases got 503. |

Of six earlier runs, on d747e663 and 223f535c, one passed, one failed on the phrases, and four on the joining node. One of those four also stayed yellow, because the harness
had asked for five copies on four nodes. The histories had no failed disk writes, full disks or power loss, and did not confirm that their large bulks were paced.

### Scripts of earlier bugs

Of 163 on b3691e93, 158 passed. Four more need Ratis, and passed with the built-in log.

| Script | Result |
|---|---|
| Undetected rollback; expelled majority | Failed, as their limits state. The second first missed its set-up. |
| [Recovery without an import's files](bug-recover-hangs-on-missing-import.md) | **Failed once**, with a count of 0 and "nothing to recover", and passed 9 repeats. Another test's cluster on its port would explain that and the missed set-up above; this is unproven. |
| Cleanup of full disks | Missed its set-up with 65 MiB free, and passed a repeat |
| Disconnect of a scroll | Its set-up expects 503 for a timeout. A copy that expects any 429 is weaker, because a refusal would satisfy it. One that requires `timeout_exception` after 12 s passed. |

## Release 0.4.0 with jobs, S3 and the new fan-out

A second independent checker (a model) extended that harness. No run lost an acknowledged write or gave a wrong answer. Two missed the limit for progress.
08244df0 has the last change to the product; 5442b6a3 lacks two fixes, of limited keys and of S3 credentials. [The changed tests](test-review.md) were reviewed too.

All runs shared 7 cores with each other and with other tests, at a load average of mostly 30 to 77 on 32 cores. That spoils every duration here.

### Promises

| Promise | Check |
|---|---|
| Durability, at most once, refusals, versions and conditions (P1) | Each response against a model; final reads on several nodes; a comparison of the copies |
| Freshness, order, no duplicates, exact counts (P2, P3), also for aliases, write blocks, scrolls and points in time | Each hit, count, order and facet against the bounds of its time |
| `script_score`, `_script` sorts, `random_score`, `_name` | The same. Random scores only for their matches, and for repeating in a point in time. |
| A task survives the loss of its node, and changes each document once | Each `_update_by_query` appends its number to 2,000 documents, which are then read. |
| A live reindex loses no write or delete, and no read is stale | Three writers read back through any node, across swaps with `delete_source`. |
| A snapshot holds every earlier write, in a directory or in S3 | Every document of a restored copy |
| Rolling upgrades | One history across mixed nodes and the finalization |
| Progress within two minutes | Green health, and no moves |
| Not checked by histories | Latency and overload (P4), growth at scale, power loss, full or failing disks, recovery, security and limited keys, `_reindex`, `more_like_this`, the new analyzers, containers, the importer and metrics. The scripts below cover some of these. |

The checks of jobs detected all four kinds of corrupted history.

### Histories

Every run had moves and rollovers, and drew its faults from kills, stops, pauses and cuts. "Disks" adds emptied, rolled-back or damaged disks of one node. The logs show 20 resumed tasks.

| Commit | Seed | Run | Faults | Moves | Acknowledged scripts | Updates by query, live reindexes | Restores read | Settled after, s |
|---|---|---|---|---|---|---|---|---|
| 170f9bd7 | 9301 | Two waves, 9 shards, 6 nodes | 17 | 44 | 67,200 | 1, 1 | 3 | 56 |
| | 9302 | S3, disks | 16 | 43 | 65,139 | 1, 0 | 1 | 108 |
| | 9303 | Upgrade from 0.3.0, two waves, disks | 17 | 228 | 86,153 | 3, 1 | 3 | 87, **158** |
| | 9304 | Mostly jobs | 18 | 58 | 1,161 | 9, 6 | 0 | 2 |
| 5442b6a3 | 9311 | Default settings, S3, disks | 15 | 217 | 46,063 | 1, 0 | 0 | 96 |
| | 9312 | Two waves, 9 shards, 6 nodes | 26 | 80 | 70,411 | 4, 4 | 5 | 25 |
| | 9313 | Upgrade from 0.3.0, disks | 19 | 18 | 38,822 | 3, 0 | 1 | 8, 100 |
| 08244df0 | 9321 | Default settings, S3, disks | 24 | 208 | 83,250 | 2, 1 | 1 | **142** |
| | 9322 | Mostly jobs | 21 | 91 | 2,295 | 12, 10 | 0 | 9 |
| | 9323 | Two waves, disks | 11 | 31 | 46,829 | 4, 3 | 3 | 25 |

Seeds 9304, 9312, 9313, 9321 and 9322 used the JVM options of small nodes, and the others those of production.

**9303 and 9321 failed the limit for progress.** The harness passed them, because it starts its two minutes only once it has reset the number of copies, which itself causes moves.
9321 ended with a kill of all nodes during a drain. It was green after 69 s, and moves and voter changes continued without a gap. Lack of CPU is the likely cause; no quiet run confirmed it.
In 9313, loading 30,000 documents beside the searches took 86 s, far below the documented rate of paced writes. That was not investigated.

### Scripts of earlier bugs

Of 167, 129 passed: 90 on 5442b6a3 and 39 on 08244df0. The cleanup of full disks first missed its set-up with 65 MiB free, and passed a repeat.
The undetected rollback failed, as its limit states.
The expelled majority failed, as its limit states.
The other 36 were not completed: four need Ratis, and time ran out for the rest, which are mostly those of memory and overload. A rehearsal of 20 passed on 170f9bd7.

### Round trips

`RoundTripIT` passed on 170f9bd7. Its p50 was 21 ms without a delay, and 60 to 64 ms with 10 ms on every link, each way: two round trips. It asserts only the hits.
Seed 9301 was meant to have delayed links too, but the kernel lacks `netem`. Its slow peers were stopped for 150 ms of every 180.

### A new snapshot in a mixed cluster

Snapshots of a finalized cluster, each with one kind of field, were restored into a cluster that was being upgraded. Runs on 5442b6a3 and 08244df0 agreed. No refused restore left an index, and all succeeded after the finalization.

| Controller | Receiving node | Field | Response |
|---|---|---|---|
| 0.3.0 | 0.3.0 | Any | 500, naming the format version |
| 0.3.0 | 0.4.0 | `text`, `search_as_you_type` | 500, from reading the snapshot |
| 0.3.0 | 0.4.0 | ICU analyzer | 400 |
| 0.3.0 | 0.4.0 | `geo_point` | **503 after 25 s** |
| 0.4.0 | 0.4.0 | Any | 400, asking for the finalization |

The 503 is open, and has no test. The receiving node sends the restored mapping without checking its feature version. The controller cannot decode it and closes the connection, about 220 times as the node retries.
The effect on other requests of that connection was not measured. `ControllerRequest` checks the mappings of new indices, and should check those of a restore.

## Final check of release 0.4.0

A third independent checker (a model) ran these on packaged builds. No run lost an acknowledged write or gave a wrong answer, apart from the two stated limits.
All shared 4 to 6 saturated cores, so no duration here is a measurement.

### Promises and histories

| Promise of the requirements or the manual | Check |
|---|---|
| Durability, at most once, refusals, versions, conditions and order in a bulk (P1, P2) | Each response against a model; final reads through every node |
| Freshness, no duplicates, exact counts and facets, complete scrolls (P2, P3) | Each result against the bounds of its time |
| Atomic alias swaps, write blocks, re-created indices | Each response against the acknowledged changes |
| An update script applies once; `script_score` reads current values | Counters, bounded by the acknowledged and the unknown increments |
| A task changes each document once | Each `_update_by_query` appends its number to 300 documents. |
| A live reindex loses no write | The counters, through an alias that moves |
| A point in time is fresh and constant; a snapshot holds every earlier write | The counters, within the bounds of its creation |
| Progress within two minutes | Green health, no moves, and every node serves |
| Not checked by these histories | Latency and overload (P4), growth at scale, upgrades, S3, power loss, damaged or full disks, recovery, security, score values, the importer and metrics |

The checks detected 15 of 15 kinds of corrupted history. Faults were drawn from kills, stops, pauses, cuts and emptied disks, on 4 or 5 nodes, during moves, rollovers, joins and drains.

| Commit | Faults for | Wrong or lost | Settled after |
|---|---|---|---|
| a5e19217 | 80 s | 0 | **Failed:** not within 152 s. Moves were still completing, on cores shared with five other clusters and a build. |
| ddb4d356 | Twice 150 s | 0 | 89 and 71 s |
| dab75024 | 150 s | 0 | 8 s |

### A soak of one hour

Three nodes of a5e19217, with 640 MB heaps and the options of small nodes, held 50,000 listings. The main job sent 50 searches and 100 updates a second through one node, which stayed up.
About every 3 minutes another node was killed, paused, stopped or emptied. Two by-query jobs ran about every 45 s, and a snapshot every 135 s.
The table has the ranges of the node that stayed up, from about one sample a minute.

| Minutes | Live heap, MiB | Disk, MiB | Segments | Threads | File descriptors | Anonymous resident memory, MiB |
|---|---|---|---|---|---|---|
| 0 to 10 | 38 to 64 | 91 to 106 | 2 to 3 | 41 to 50 | 195 to 366 | 238 to 273 |
| 10 to 20 | 57 to 69 | 106 to 126 | 2 to 3 | 42 to 47 | 200 to 298 | 277 to 301 |
| 20 to 30 | 55 to 69 | 106 to 122 | 2 to 3 | 41 to 47 | 228 to 330 | 301 to 312 |
| 30 to 40 | 55 to 66 | 110 to 133 | 3 | 41 to 47 | 187 to 231 | 312 to 319 |
| 40 to 50 | 53 to 69 | 101 to 130 | 2 to 4 | 40 to 48 | 173 to 207 | 319 to 329 |
| 50 to 57 | 56 to 70 | 102 to 111 | 2 | 42 to 48 | 166 to 177 | 321 to 324 |

The first five stayed flat, also on the other nodes, apart from a heap of up to 149 MiB in the period of one node's first restart. Resident memory rose for about 45 minutes.
At this rate a leak of a few bytes for each request would not show.

### Long tests

| Commit | Test | Seeds | Result |
|---|---|---|---|
| a5e19217 | `SimulationTest` | 60 from 94,100,000 | Passed |
| a5e19217 | The last four mutations of `DeliberateBugTest` | | All caught |
| ddb4d356 | `GroupFaultTest` | 1,000 from 94,200,000 | Passed |
| ddb4d356 | `FaultToleranceIT` with three voters and `faults.count=20` | 9401 | Passed |
| ddb4d356 | `JobFaultIT`, `StockDecrementIT` | | Passed |

The default of 500 faults, the other long cases of `FaultToleranceIT`, `SnapshotFaultIT`, `LostMajorityIT`, `LastingFaultTest`, `InterruptedRecoveryTest` and the long upgrade tests were not run.

A comparison of 150,000 documents with a model, for co-occurrence files, ended early on a5e19217: its point in time passed the documented heap limit.

### All scripts of earlier bugs

All 167 ran, several at a time, and 157 passed: 132 on a5e19217, and 25 on ddb4d356, which are those of memory and overload.

| Script | Result |
|---|---|
| Undetected rollback; expelled majority | Failed, as their limits state |
| Four that need Ratis | Missed their set-up, because it was removed |
| Disconnect of a scroll | Missed its set-up with a 429, as [before](#scripts-of-earlier-bugs) |
| Snapshot in a rolling restart; SIGTERM during requests; JavaScript bulk helper | Missed their set-up on saturated cores |

## Release 0.5.0

All runs shared one machine with other tests, at a load of up to 110 on 32 cores.

| Code | Run | Result |
|---|---|---|
| 75c3c333 | The four long cases of `FaultToleranceIT`, with seed 2 and 40 faults where that is an option. They include power losses that drop unsynced data. | Passed. A run with the default of 500 faults was stopped after a minute, for lack of time. |
| 75c3c333 | `SnapshotFaultIT`, `LostMajorityIT`, `JobFaultIT`, `ToolsIT` without Python, and `LastingFaultTest` with 200 seeds | Passed |
| Later | `RollingUpgradeIT` from 0.3.0, and from an unfinalized 0.4.0 | Passed once each |
| Later | `RollingUpgradeIT` from 0.4.0, in four parallel series of five | Passed 20 times |
| Later | 84 scripts of the bugs of 0.2.0, without those of overload | All passed but that of the expelled majority. Those of overload passed in another run, one after a failed set-up. |
| c1d62483 | Two histories of an independent tester, of 420 and 310 s, with reboots | No violation |
| 51dc63d1 | The 150 scripts of the bugs of 0.4.0 | All passed |
| 51dc63d1 | All tests | `RequestLimitsIT.everyEndpointIsBounded` failed, since its only `_reindex` got 500. That copies the first 100 of 3,000 documents, and one with a random id is too large for the dynamic mapping of the copy. Copying such a document gave the same answer. The test now also sends a plain `_reindex`, as for the other endpoints. |
| Various | Seven histories of independent testers and fixers | Six had no violation; one of them took 119.6 s to settle. The seventh did not settle within 120 s at a load over 100, and had six reports that the tester attributed to the checker, which mishandles a 500 before a later item of the same id. |

### The release candidates

These ran at a load of up to 150 on 32 cores. The only product change after b230d103 concerns sorts with `unmapped_type` and `missing`.

| Code | Run | Result |
|---|---|---|
| 44b11725 | The four long cases of `FaultToleranceIT`, with seed 4 and 40 faults where that is an option, including power losses | Passed |
| 44b11725 | `SnapshotFaultIT`, `JobFaultIT`, `LostMajorityIT`, `ToolsIT` without Python, `MixedDigestIT`, `StoppedShardUpgradeIT`, `RetainedHeapIT`, `StockDecrementIT`, `DeliberateBugTest`, `CombinedSimulationTest`, `LastingFaultTest` with 200 seeds and `TightClusterTest` with 100 | Passed. `IcecatClientIT` was skipped. |
| 44b11725, ad9a76eb | `RollingUpgradeIT`: six times from 0.4.0, five from 0.3.0, and once from an unfinalized 0.4.0 | Passed, and no old node refused a write |
| b230d103 | `AllAccountsIT` | Passed five times of five |
| b230d103 | The 150 scripts of the bugs of 0.4.0 | All passed |
| b230d103 | The 163 scripts of earlier bugs | Two failed. One is the expelled majority. The other repairs a copy of 183 MiB, with its margin, on a disk of 200, which no longer fits beside the [deletion reserve](bug-full-disks-refuse-index-deletion.md). It passed with 218; nobody else has checked that change. |
| Before 44b11725 | The 312 controls of those scripts | Two did not pass. In one, a [killed joiner's lease](bug-hung-joiner-fills-source-disks.md#fix) took its source below the disk reserve; a repeat passed. The other twice filled its disks too far in its set-up, and passed when it stopped 50 MiB earlier. |
| 7b53cb68, 540dcbf2 | Four histories of independent testers, one across an upgrade | No safety violation. The upgrade twice missed the two minutes on saturated cores, green but still rebalancing. |
