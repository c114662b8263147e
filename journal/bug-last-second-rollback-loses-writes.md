# A voter with a rolled-back disk voted without acknowledged writes

Found by the project's own records, and shown on real processes by an independent tester (a model).

## Symptom

C was down while A and B acknowledged writes. A and B crashed, and B restarted from an older copy of its disk. B and C elected a leader without
the writes. When A returned, it truncated the only copy of them, under green health.

## Cause

Only running peers could expose a rollback. The [earlier proof](bug-undetected-rollback-loses-writes.md) that nothing else can assumes that two
restarted voters must serve without the third, and that they have no state but their disks.

## Fix

| Part | What it does |
|---|---|
| `SyncRecord` | Each log writes its durable position and vote to a file in `/dev/shm` before it acknowledges them. A log that matches the record at its next start is current. The record also bounds the log from above, so one that a volume has outgrown on another host proves nothing. |
| `VoterSurvey` | Any other member votes only after it has heard a voter of every majority that it can have belonged to, and only for a log as new as each answer, as in Viewstamped Replication. There is no timeout. The rule ends when the member has durably caught up with a leader, or leads. |
| `LogPositionExchange` | A damaged or deleted log, a superseded node that no recovery has expelled, and an address with a new node id all answer with an empty log. Otherwise a power loss that damages one disk would need an operator. |
| `RaftMember.checkEntryReplaceable` | A replica whose leader has committed another entry in place of one that it knew to be committed stops, and is moved to `quarantine/`. It knows its commit index as of the last disk epoch, and the installation of a checkpoint is not checked. |
| Health and recovery | The waiting node names the silent voters, and `kavra recover` lists its groups. |

A record that is ahead of the disk is treated like a missing one, and not as damage: a wrong verdict then costs a wait, and never a replica.

Applying the rule to every restart was tried in a review. It left 21 of 100 simulated runs unsettled, and makes a process restart beside one failed node an outage.

## Cost

- With one of three voters down, a reboot of another stops the shard until the first returns or an operator recovers. A new container or pod counts as a reboot.
- Up to two 32-byte writes to shared memory for each fsync of a log, and one open file for each log. Their time was not measured.
- A node's directory in `/dev/shm`, with a page for each log, stays until the next reboot.
- Two messages and a field of the recovery's survey need feature version 5. [Older ones](bug-fixes-wait-for-finalization.md) serve until then.

[Two lost disks of five](bug-two-lost-disks-of-five-lose-writes.md) need more answers. Two [further cases](bug-empty-log-votes-after-reboot.md) are fixed. A rollback that [includes the memory](bug-rolled-back-machine-votes.md) stays undetected.

## Test

`RollbackScenarioTest` and `SyncRecordTest`. Its tests of divergent logs now roll back the shared memory too. A third of the simulation's single crashes, and all
its crashes of the whole cluster, are now reboots.
