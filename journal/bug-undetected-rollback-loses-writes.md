# An undetected rollback lost writes, and replicas diverged

Found by the project's own records, and confirmed on real processes by an independent tester (a model).

## Symptom

One voter was down during 50 writes. Another was then restored from an older copy, of its shard's directory or of its whole disk.
Those two started first and answered without the writes. When the intact voter returned, nodes gave different counts under green
health.

## Cause

The disk epoch covers no single replica, and only peers that remember it can expose a whole disk. The restored node then voted
again in the same term. Raft compares entries by term alone, so it took two different logs for equal.

## Fix

| Case | Outcome |
|---|---|
| One replica is rolled back | Fixed. Each disk epoch records the committed, durable index of every log. A shorter log does not open, and is replaced. The index is removed before a replica is deleted. |
| Replicas diverge afterwards | Detected. Each leader's first record holds a nonce, and that of its predecessor. A replica stops if that is not the one that it applied, and a leader stops if a follower reports another nonce for its term. No file is deleted, since either side may hold acknowledged writes. A first version also stopped the survivor of `kavra recover` if its log had received the other side's record, so a recovery now appends a record that ends the check of earlier ones. |
| A whole disk is rolled back while no running peer remembers it | Cannot be fixed. |
| The copy is from the last second before a crash | Narrowed to the case above: see [the last second](#the-last-second). |
| A joiner confirms the disk | It matters only while every peer that remembers the disk is down, which is the case above too. |
| A late detection discards replicas gained since | That is the loss of one disk. The files stay in quarantine until their groups have replaced them. |

The proof for the whole disk takes voters A, B and C, and two histories. In the first, C stops, then B, then A. B and C restart,
and A is gone for good. One failed node must not stop the shard, so B and C must serve. In the second, C stops, then B, and B's
disk is copied. B restarts and acknowledges writes with A. Both stop, B is restored, and B and C restart. The disks of B and C,
and all messages between them, are the same in both histories. They therefore serve in the second too, without the writes. Only
state outside the disks, such as a hardware counter, could tell the two apart.

Random term numbers would have made Raft see the difference without a new record. They were rejected because Raft would then
truncate the only log with the lost writes in about half of the cases.

## The last second

A and B acknowledge a write that C lacks. B crashes, and starts from a copy that has its last announced epoch but not the write. Since feature
version 4, `ElectionGuard` uses whatever a running voter knows.

| Who knows of the write | Rule |
|---|---|
| A runs, and B reaches it | A restarted voter asks the others for their last positions until it knows a leader, and votes only for a log that is as new. Those entries may be uncommitted, so an answer binds for two election timeouts, only from a voter that can lead, and for 30 s in all. |
| A is down, but C could hear B, or A as a follower | With each progress report, a follower sends its applied position to the other followers. That position is committed, so they refuse every shorter log without a time limit. In a correct history such a candidate could not win anyway. `kavra recover` lists a group whose voters all wait like that. |

The first rule alone, which was the plan, does nothing for `diskFromTheLastSecondDoesNotVote`: there A is down, and C's log is the shortest. The second rule passes
it because that test withholds only the log's own messages from C. On a real network it covers a C that is cut from the leader, or behind in its queue or disk.
Sending the position only when a voter lags was rejected: followers learn of a lag only at the leader's periodic check, which would leave a window again.

What remains is that A is down or not yet open, and that C was down, has restarted, or received nothing from the follower since the write. No rule can fix that.
Take a second history in which A and B crash at the moment of the copy, before the write, and A is gone for good. B's disk, C's state and all messages
between them are the same in both. One failed node must not stop the shard, so B and C serve in the second history, and therefore in the first. Making the
acknowledgement wait for C would let one failed node stop writes. A restarted C is the one avoidable part: it would need an fsync for each report.

The rules cost one small one-way message from each follower to each other follower per applied run, so two for three voters. Their CPU time was not measured.
A restarted voter with a silent peer votes up to one election timeout later.

## Cost

Each election adds one log record, and each progress report about 9 bytes. The state of a group in its checkpoint has version 2. A
group whose replicas have diverged needs an operator.

## Test

`RollbackScenarioTest`. Its four tests of the last second fail without the two rules. The two proofs assume that one failed node must never stop a shard;
[a later fix](bug-last-second-rollback-loses-writes.md) gives that up for a node that cannot prove its disk current.
