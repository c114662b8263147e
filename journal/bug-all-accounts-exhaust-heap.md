# The replies of other nodes exhausted the heap

- **Found by:** `AllAccountsIT`, with three nodes of 512 MB. A node exited in three of four runs with two cores for each node.
- **Symptom:** `OutOfMemoryError` in `FrameDecoder`, while 55 of 512 regions were free.
- **Cause:** The transport held each frame in one array, outside every account. The heap dump had a reply of 16 MB of fetched sources in a buffer that had doubled to 32 MB. The receiver allocated the whole frame, and decoded a second copy, before the search reserved it. A peer with a larger heap could thus end any coordinator with one reply. `ExitOnOutOfMemoryError` would have exited too.
  G1 also needs contiguous regions for such an array. Three threads were in zlib, which pins the regions of its arrays, and the log had evacuation failures for pinned regions. That they prevented the allocation is likely, not shown.
- **Fix:**
  - A frame is written and received in chunks of 64 KB. The writer refers to large arrays in place of copying them, and the reader drops each chunk that it has decoded.
  - A read reserves a reply of over 64 KB when its first chunk arrives. If that fails, the transport skips the rest, and the read gets 413 or 429. Replies that nobody awaits are skipped too.
  - While a reply is decoded, the read also reserves half of what the thread allocates. Without that, the generated searches found 32 MB of buckets on a coordinator that had reserved 3 MB.
  - `RetainedResult` compresses in native memory.
- **Cost:** The wire format is unchanged, and the speed was not measured. The two replies of a hedged read both count against the node while they arrive.
- **Test:** `LargeFrameTest`, `RequestLimitsIT.repliesOfOtherNodesAreReservedBeforeTheyArrive`, `.everySearchTypeIsBoundedOnACoordinator` (long), two cases of `NettyTransportTest`, and the generated cases of `BinaryCodecTest`. No test covers the pinning.

## Runs

The case that fills the columns first, on six cores, mostly beside other tests:

| Build | Runs | In which a node exited | Most after a full collection, MB |
|---|---|---|---|
| Before | 2 | 1 | 474 |
| After | 6 | 0 | 485 |
| After, with 45 MB of each heap taken by an agent | 2 | 0 | 492 |

The whole test, unchanged, then passed five of five runs on six idle cores, at 807c51ff.
