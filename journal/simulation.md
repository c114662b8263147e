# Simulation

## Problem

The bugs that matter here need a crash, a late message and a move to meet within a few milliseconds. Tests on
real processes try a few hundred faults an hour and cannot repeat one. Even a known Elasticsearch bug showed in
only 23 of 100 such runs.

## Design

| Question | Choice | Why |
|---|---|---|
| What runs? | The shipping `ClusterNode` | A model would find the model's bugs. Every bug below is in glue that a model leaves out. |
| The log | A real Raft, on in-memory files | See replication-library.md. It later became the default. |
| The engine | Sorted maps | Lucene has threads and real files, and has its own model test. |
| The checker | Compares clients' answers with the changes that replicas apply | Partition and sequence number already order an id's changes, so no search for a linearization is needed, and a violation is reported when it happens. |
| Deliberate bugs | Source edits, compiled by the test into a class loader of their own | No switches in shipping code. Unlike patch files, an edit that no longer matches fails the test. |
| Messages | Encoded and decoded, as on the wire | About 16% of the CPU time, but it covers every codec and rules out shared mutable state. |

A seed costs about 0.15 s of CPU: 65,000 events and 32 simulated seconds. The profile is flat, so it was not
tuned.

## Bugs found

Rates are from the first run that showed each.

| Bug | Seeds | Fix |
|---|---|---|
| The controller abandoned a voter change while its request was still being retried. The retry added the node after its replica had been deleted, and the group lost its majority. Comparing the expected voters cannot prevent this, since they are the same again. | about 1 in 2,000 | Changes are numbered, and the first record in the group's log decides. |
| A node was removed from a group and added again within 50 ms. It acted on the removal late, and deleted a replica that was a voter again. | 1 in 4,000 | Close the replica, confirm the latest map, then delete. |
| A replica whose checkpoint covered its whole log never published a snapshot, and could not serve until the next write. | 1 in 2,000 | Publish at start. |
| A move waited for ever when every voter of its target had been replaced since it began. | 1 in 900 | Also ask the hosts in the current map. |
| A generation began to retire on counts that included a moving partition twice. | rare | Fixed in the controller. |
| After a full disk, the clean-up of a failed export deleted the files of the next attempt. | 1 in 2,000 | A directory for each attempt. |
| A read index named an uncommitted entry that a later leader overwrote (`GroupFaultTest`). | 1 in a few thousand | Confirm reads only once the term has a committed entry. |
| A duplicated query pinned newer snapshots under the same request id, and the fetch used the first execution's document addresses on them. | 1 in 15,000 | The fetch names the execution. |

The last could have returned the wrong document, though only if the transport delivered a request twice, which
ours does not. All the others showed as a cluster that did not recover: the check for progress found more than
the eleven invariants together.

## Wrong guesses

- **Random times are not enough.** At first 15 of the 16 deliberate bugs were caught, most within three seeds. The
  other, taking a partition back without the target's abort, survived 1,000 seeds, because an abort almost never
  arrived in the few milliseconds between fence and activation. Faults and aborts are now also triggered by the
  sending of a protocol step, and it is caught after 146 seeds.
- **"Settled" was too weak, twice.** An operator's request, or a write with an unknown outcome, can still be in
  flight when the controller reports green. Checkers that assumed a quiet cluster raised false alarms.
- **A rolled-back disk may be let in.** The checker of I11 objected when a node, cut off from its old peers, was
  vouched for by a voter that had joined after the rollback and remembered nothing. That is safe, because the
  newcomer has copied everything committed, and refusing would deadlock a group whose other voter is gone. The
  checker exempts that case.
- **An unknown outcome on a healthy cluster can be right.** With a session timeout of 4 s, a leadership transfer
  can meet an expired session. The check of I1 once repeated its requests in that case, which an independent tester
  (a model) judged less strict. The coordinator now renews its session by the configured timeout, and the check repeats nothing.

## Exemptions, reviewed

Three allowances were added to make false alarms stop. Each was later compared with its argument.

| Allowance | It also hid | Now |
|---|---|---|
| I11 exempted a group whose map listed a new host | A new voter that had copied nothing, and emptied or damaged disks, which no peer confirms | Only after a rollback, and only once the group's log has committed the new voter. That entry needs a majority without the rolled-back node, so a majority holds everything before it. |
| I11 accepted any replica that stopped on an I/O error | Such an error on a disk that was never full | Only on a disk that has been full |
| Every run waited 3 s for the next check of free space | Up to 3 s of refusals in a green cluster, in runs with no full disk too | Only in runs with a full disk, and until 1.5 s after the faults end: a check each second, on a 200 ms heartbeat |

3,000 new seeds passed with these, and 3,000 more with a rollback forced into every run, which is nine times
the usual rate. The shipping code is still wider than the I11 checker: it accepts the confirmation of a voter that
is being added. No seed has reached that case, which needs every older peer to be unreachable at that moment, and
docs/operations/cluster.md lists it among the rollbacks that are detected late.

## Not covered

A task is atomic, so the simulation never tears a write or races two threads inside one component. The log's
recovery from torn and damaged files has its own tests.

## Results

At commit `cfc66af`, seeds 0 to 99,999 pass: no violation, and the cluster recovers in each. They cover 936
simulated hours, 6.7 billion events and 43.7 million served requests; another 3.6 million requests were refused,
failed retryably or had an unknown outcome. The run took 36 minutes on 14 threads of a shared AMD EPYC
virtual machine. Of later commits, `be4f0a4` passes seeds 600,000 to 607,999, and `16c100e` 700,000 to 700,599.

Every page of those runs had room for all matches, so no shard truncated its result. The workload now has short pages too, and
half of the seeds search in two waves. With that, these seeds pass:

| Commit | Seeds |
|---|---|
| 2865d818 | 4,000 from 9,100,000 |
| 0d55e11f | 3,000 from 9,200,000, and 150 of each run of `OperationsSimulationTest` |
| 477f9c49 | 2,000 from 9,400,000 |
| 8fc4fda9 | 2,000 from 9,600,000 |

At 8fc4fda9 each of the 19 deliberate bugs is caught within 200 seeds. At 2865d818 the rarest needed over 900.
