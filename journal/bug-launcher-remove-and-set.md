# The launcher forgot options, and trusted any answer

**Found by** an independent tester (a model).

**How it showed.** A second `--set` dropped the earlier keys. `remove` failed for a dead node that had left the map. `start` reported success while another cluster held its port.

**Cause.** The map of properties was replaced, the drain request was unconditional, and any HTTP answer counted as the node's.

**Fix.** The properties are merged, only members are drained, and the launcher compares `process_id` in `GET /` with the process that it started.

**Cost.** None.

**Test.** `LocalNodeTest` and `LauncherIT`.
