# Consecutive bulk requests were always refused in part on a small heap

**Found by.** The project's own `FullHeapIT`, with seed 36 and 100 bulks.

**Symptom.** One sequential client sent bulks of 1 MB to 15 shards on 256 MB. For two minutes, each got 429 for some items, while flushes continued.

**Cause.** Beside 29 MB of columns, the buffer chunks of such bulks held 25 MB, because each shard has its own term tables for every sub-field. So the next 1 MB chunk or request met a full buffer before any flush could end. A follower also reports the end of its backlog only at its next tick, up to 1 s later.

**Fix.** A leader keeps such a batch until every buffer has room, for up to 2 s (`FlushWait`). A buffer that stays full longer refuses at once, until it has had room again. Batches with an update in place do not wait. The wait is before the log, so no entry changes.

The cost is that the first 429 of a lasting backlog comes 2 s later, and that a request with a shorter `timeout` gets an unknown outcome instead.

**Test.** `WriteQueueScenarioTest.writeWaitsForABufferThatIsBrieflyFull` and `bufferThatStaysFullDelaysOnlyTheFirstRefusal`.
