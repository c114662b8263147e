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
| The copy is from the last second before a crash | Open. Closing the window needs a peer to store the epoch before each acknowledgement, and the peer that did so may be the one that is down, which is the case above. |
| A joiner confirms the disk | It matters only while every peer that remembers the disk is down, which is the case above too. |
| A late detection discards replicas gained since | That is the loss of one disk. The files stay in quarantine until their groups have replaced them. |

The proof for the whole disk takes voters A, B and C, and two histories. In the first, C stops, then B, then A. B and C restart,
and A is gone for good. One failed node must not stop the shard, so B and C must serve. In the second, C stops, then B, and B's
disk is copied. B restarts and acknowledges writes with A. Both stop, B is restored, and B and C restart. The disks of B and C,
and all messages between them, are the same in both histories. They therefore serve in the second too, without the writes. Only
state outside the disks, such as a hardware counter, could tell the two apart.

Random term numbers would have made Raft see the difference without a new record. They were rejected because Raft would then
truncate the only log with the lost writes in about half of the cases.

## Cost

Each election adds one log record, and each progress report about 9 bytes. The state of a group in its checkpoint has version 2. A
group whose replicas have diverged needs an operator.

## Test

`RollbackScenarioTest`. Its `rolledBackDiskDoesNotVote` and `diskFromTheLastSecondDoesNotVote` are expected to fail.
