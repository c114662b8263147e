# Heaps of 256 MB refuse replicated documents within the documented 15 MB

Found in the project's own records: after [an earlier fix](memory-limits.md#what-generated-loads-found), a replicated document of over
9 MB gets 413. Release 0.2.0 documented 15 MB for that heap, but did not store such documents safely. With one sequential client
and documents of 14.9 MB, every node exited after 3 to 5 of them, with one or three nodes and with G1 or Serial.

## Cause

Each voter needs room for twelve copies, because a follower cannot refuse the entries that arrive beside its other work.

## Fix

Open; an attempt failed. Coordinators now use their limit of H/6 on large writes, which had no caller, and the reported free heap
includes requests. With that and six copies, eight clients wrote documents of 14 to 14.9 MB to 3 to 12 shards, and no node exited
in four runs. Two other loads did end a node, so the twelve copies are back:

- Eight clients with a text value of 14.5 MB.
- An independent tester (a model) paused a follower during 12 writes of 14 MB to six indices. In one of three runs it exited while it caught up.

A follower now takes no entry of over 2 MiB while the logs of its node hold H/8 (`LogStore.hasMemoryFor`). 
With that, a limit on the leaders' queues, and seven copies, the paused follower survived one run, but the eight clients with text ended a node again.
Its dump had 15 copies: 7 on the applying thread (entry, command, batch, source, string, tokens, record), 1 in the buffer, 2 in frames being
received, 2 in the leader's batches, 2 in the coordinator and 1 other. Decoding without copies would save 2. The transport would also have to delay frames, which was not tried.

Two more changes stay. A chunk is frozen at once after a document of its own size, which otherwise kept the next one out for 10 s.
Jackson takes up to 8 bytes a character for a string that is not ASCII, and `DecodedText` counts that against a document's third
of the heap. From 384 MB that limit has no effect.

## Test

`ReplicaHeapsTest.emptyVotersWithSmallHeapsTakeTheLargestDocument` is expected to fail. `DecodedTextTest` checks the limit on strings, and
`LogStoreTest.largeEntryWaitsWhileOtherLogsFillTheMemoryOfTheNode` that of followers.
