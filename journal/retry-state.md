# Retry state

## Problem

A coordinator that gets no answer from a shard's leader does not know whether its write is in the log. It has to send the write again, or every leader change would show up at clients as unknown outcomes. Sent again without protection, an update applies twice: the version jumps, a create conflicts with itself, and a delayed copy overwrites a newer value. I3 forbids this, however late the copy arrives and wherever the partition has moved in the meantime.

## Options

The costs in this table are estimates from the target rates, not measurements. Only the last option was built.

| Option | State | Why not |
|---|---|---|
| Request ids with a time limit | One entry for each write of the last N seconds | A copy that arrives after N seconds applies again. A paused process makes that easy. |
| One sequence for each coordinator, one entry for each write, moved with the partition | One map insertion and removal for each write on each replica | The low watermark is the oldest unanswered write to any shard. One shard without a leader holds it for the 30 s timeout, and every healthy shard then keeps 30 s of results: 15 million at 500,000 writes a second. |
| One sequence for each coordinator and partition, moved with the partition | 160 coordinators times 256 partitions for each generation | Every batch carries up to 256 watermarks, and sessions must be opened and expired for each partition. |
| One session for each coordinator and shard, one entry for each batch, never moved | The encoded results of the few unanswered batches | Chosen. |

## Why the state does not have to move

The starting design moved retry state with the partition, because it let a coordinator repeat an unanswered write at the new owner. The chosen design removes that case. A batch with an unanswered attempt is repeated only at the shard that it was first sent to, which keeps its log and its sessions after the partition has left. That log gives one of two answers, and records it:

- the outcomes, if the batch arrived before the fence;
- a redirect for each write that it did not apply. The redirect is recorded like any other result, so a late copy gets the same answer even when the partition has come back.

Only after a recorded redirect does the write go to another shard, as a new write in that shard's session. At any time a write can therefore apply in at most one log. `Activate` carries no retry state, which also keeps the cutover's record small.

The price: a drained shard must outlive its last partition by the write timeout. If it is deleted while a coordinator still has an unanswered batch for it, those writes are reported as unknown. They are never applied twice.

## Details that were not obvious

- **The session id is the log index of `OpenSession`.** A random id chosen by the coordinator would let a delayed `OpenSession` reopen an expired session with an empty history, and a delayed batch would then apply again. With the index, a duplicate only opens a session that nobody uses.
- **A batch is dissolved when all its attempts were refused.** In the first sketch a batch stayed a batch until its timeout. It holds writes of several requests with different deadlines, so the first one to expire had to be called unknown while the batch went on, although nothing had reached a log. Now a write is either queued and certainly not applied (503), or in a batch and possibly applied (unknown).
- **The order of bulk items needs no sequence numbers.** Holding back the second write to an id until the first is answered would cost one log round for each repeat of a hot id. Instead all writes of a chunk to one id stay in one list, which is never split between batches, and one log entry redirects either all of them or none.
- **A coordinator replaces a session that was idle for five minutes.** The simulation, with a session timeout of 4 s, produced an unknown outcome on a healthy cluster: the first attempt met a leadership transfer, and the second an expired session, which says nothing about the first.
- **A refusal before the append is final only if the transport delivers a message at most once.** A duplicate that reached the same node after it had become the leader would apply a write that was reported as 503. The transport guarantees this, and the only duplicates are the coordinator's own attempts, which it counts.

`WriteApplierTest` and `MoveApplierTest` cover the state machine's side.
