# SIGTERM during the warm-up skipped the handover

**Found by.** An independent tester (a model).

**How it showed.** Writes to a shard that the node led stalled for 1 s. None failed.

**Cause.** The shutdown hook was added after the start, which waits for the warm-up.

**Fix.** The hook is added first. It ends that wait, and then stops the node as usual.

**Cost.** A starting node exits only once its services have started.

**Test.** `StopDuringWarmUpIT`.
