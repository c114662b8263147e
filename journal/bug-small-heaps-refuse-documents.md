# Heaps of 256 MB refused documents within the documented 15 MB

Found in the project's own records: after [an earlier fix](memory-limits.md#what-generated-loads-found), a replicated document of over
9 MB got 413. Release 0.2.0 documented 15 MB for that heap, but did not store such documents safely. With one sequential client
and documents of 14.9 MB, every node exited after 3 to 5 of them, with one or three nodes and with G1 or Serial.

## Cause

Each voter needed room for twelve copies, in case it coordinated another large write. Its reported free heap did not include
requests, and no caller used the limit of H/6 on a coordinator's large writes.

## Fix

Coordinators use that limit, the reported free heap includes requests, and a voter needs room for six copies. A chunk is frozen
at once after a document of its own size, which otherwise kept the next one out for 10 s.

That was not enough for long strings, which Jackson decodes with up to 8 bytes a character. With eight clients, a text value of
14.5 MB still ended a node, and with one character that is not ASCII a single client did. `DecodedText` counts that memory
against a document's third of the heap. On 256 MB one such string has at most 10.7 MB; from 384 MB the limit has no effect.

## Test

`ReplicaHeapsTest.fullestFollowerLimitsBatchesAndTheLoggedBudget` and `DecodedTextTest`. In four runs, eight clients wrote
documents of 14 to 14.9 MB to 3 to 12 shards on three nodes. No node exited, and each acknowledged document was read after a kill.
