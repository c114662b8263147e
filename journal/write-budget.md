# Bounding a log entry

## Problem

A committed entry is applied by every replica, and again at each restart. Its size says little about its work: 1,000
keyword updates of one 1 MB document are 49 KB on the wire and 2 GB in the write buffer. Release 0.1.0 ran out of memory
on all replicas at once, and could not start again.

## Options

| Option | Verdict |
|---|---|
| The coordinator refuses such requests | It does not have the document that a patch applies to. |
| The leader looks the documents up before it appends | It would decode every batch, which it now only copies, and entries in flight can still grow a document. |
| Each replica refuses by its own free memory | Replicas would differ. |
| The entry carries a budget, and replicas count only what depends on the log | Chosen. |

Work past the budget is deferred, not refused, because a bulk of updates to 100 KB documents is a reasonable request.
One budget for all writes would let such a bulk starve the small writes behind it in every entry, since the coordinator
sends both again in the same order. So large documents stop at an eighth of the budget.

Charging every token as a new term would refuse an ordinary 14 MB text on a 1 GB heap. A large document is therefore
analysed twice: once to count tokens and distinct hashes, and once into arrays of the right size.

## The budget is not enough

The leader's "buffer is full" flag is as old as the entry. A replica that replays or catches up applies entries faster than
they were admitted, and the entries of release 0.1.0 have no budget at all. Those cannot be refused either: a node with a
large heap may have acknowledged them. So the writer thread flushes by itself when the buffer is a chunk past its limit.

The first version of that still ran out of memory. Each finished flush had queued a callback for the writer, which was
busy, and the callback kept the flushed chunks reachable.

No flush helps with one document of 60 million tokens. Refusing it by the local heap size would make versions and sequence
numbers differ between replicas. See [below](#a-document-that-does-not-fit).

## Results

One node with a 512 MB heap on a shared machine. Release 0.1.0 took each request and exited with `OutOfMemoryError`. The
new code then started on its data directory, once each, and had every earlier write.

| Entry in the log | Answers after |
|---|---|
| 1,000 updates of a 1 MB document | 48 s, with all applied |
| One update of each of 3,000 documents of 100 KB | 11 s |
| A 14 MB text with 30 sub-fields | 11 s, with 4.3 million tokens indexed |

## A failed fsync

Checkpoints synced the segment files that they linked. After an error, Linux marks the pages clean, so the next
checkpoint's sync of the same inode succeeded without writing anything. Stopping the replica at such an error would have been
safe. Syncing each file when it is closed is simpler: a file that failed is deleted before anything refers to it, and its
content is still in memory or in the inputs of the merge. `FailedSyncTest` fails each sync in turn, and then cuts the power.

## Fields that are mapped later

A numeric update in place did not index a value whose field was mapped after the document was written. A mapping epoch
for each document would cost 4 bytes and a cache miss an update. Rewriting every document at its first update after any new
field would make price updates 30 times dearer for hours. Each partition now records the `_seq_no` at which a field that
could have older values was added. An update of an older document parses its source, and rewrites it only if a value is not indexed.

The first version let that `_seq_no` differ between replicas: after an upgrade from 0.1.0 it was that of each replica's
checkpoint. The guess that this changes no outcome was wrong, because the parsed sources count against the budget, and so
replicas deferred different writes. Of 400 acknowledged updates of 20 KB documents, two replicas lacked 295; under another
leader, one replica applied them up to four times. Now the first write with a budget sets it, at the same log index everywhere.

Reading the code found a second case of that kind, which `OmittedFieldsTest` now reproduces: a replica that indexes only part of a huge document,
for lack of heap, charged the budget for that part alone. It now charges for every token, as the other replicas do.

A third came from a move. A replica that replays a change of release 0.1.0 indexed the document's late fields, while a peer with that change
in its checkpoint had not. Exports now end the unknown state, and a partition that is still in it applies changes as 0.1.0 did.

`ReplicaAgreementTest` looks for the whole kind: three engines with different heaps, flushes and restarts apply one random log.

## A document that does not fit

At first such a document was stored whole and indexed up to half of the heap. Replicas then gave different answers, with no error.

| Option | Verdict |
|---|---|
| A fixed limit for entries without a budget | Equal on replicas that replay the entry, but not on one whose checkpoint holds it, and silently wrong on all. |
| Stop the replica, or copy a peer's checkpoint | The checkpoint holds the same tokens in a buffer chunk. With equal heaps every replica stops, which locks the data away. |
| Index in bounded memory, through the disk | Buffer, flush and merge all hold a document's postings in memory. |
| Refuse every search of the shard on that replica | One document that was never acknowledged would end all searches of a single node. |
| Leave the largest fields out, record them, and refuse only searches that read them | Chosen. |

The record is in the partition's counters, so it follows checkpoints, copies and moves. Field lengths are kept, so `exists`, length statistics and the
check for late fields are the same everywhere. A version of the statistics that is built from such a replica counts that document's terms once too few.
The same record covers a stored document with over 1M values. Cutting that at the millionth value had also dropped later fields, so that
a replica answered 413 to an update which its peer applied in place. Each field now keeps two further values.

The test of that case took 38 s: the check for late fields opened a column for each value, and each opening scanned the document's values. It now
checks each field once. Any document with a long numeric array could hold a shard's writer that way.

Later, analyzers got limits that throw a 413. A moved change is analysed under the newest mapping, so a sub-field that was added during the move could throw
inside a log entry, and stop every replica of the target at each replay. Such a field is now omitted too.

## Kuromoji

A write of 240,000 `々` held a writer for 13 s on a busy machine. The budget counted sources and tokens, and such a run yields almost no token.
One run of the tokenizer alone, on 20,000 characters of each of 38 patterns, in search mode:

| Text | µs a character |
|---|---|
| A sentence | 0.6 |
| Runs of `上`, or of 32 `々` and a kana | 2.3 and 1.4 |
| Runs of `々`, `〇`, `一`, `α`, `・` or the ideographic space | 6 to 8.5 |

| Option | Verdict |
|---|---|
| A limit on a run, as for ICU | It refuses a decorative line, and leaves 2.3 µs for each of 4M characters. |
| A limit on one text | An array passes it. |
| **131,072 characters in a document, and 128 bytes of the entry's budget for each** | Chosen. The charge also covers small updates of large documents. |

`WriteBudgetTest` checks both. A search can now also be preempted while a tokenizer reads.
