# One follower's failing flushes stopped all indexing

**Found by.** The project's own records, for hung flushes. An independent tester (a model) added failing ones.

**How it showed.** While fsync of segment files hung or failed on one follower, every new document got 429, and health
was green.

**Cause.** The leader obeyed any follower's full buffer, unless that follower's log had stalled.

**Fix.** A node is stalled if its buffer is full while a flush has failed or a file write has hung for 5 s. A pause of
indexing is neither. The leader ignores stalled followers while the others are a majority, and a stalled leader hands
over. A stalled follower stops applying only two chunks past its limit, so that deletions and updates in place still
apply when most disks are full.

**Cost.** Health turns yellow only once the buffer is full.

**Test.** `StateMachineDiskFaultTest`, `ReplicaHeapsTest`, `EngineMemoryTest.fullBufferIsStalledOnlyWhileFlushesFail`.
