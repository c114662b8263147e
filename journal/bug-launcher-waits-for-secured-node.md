# The launcher waited five minutes for a secured node

**Found by** an independent tester (a model).

**How it showed.** `kavra cluster start --set security.directory=...` timed out after 300 s, although the node was ready.

**Cause.** The launcher polls over plain HTTP, without a key.

**Fix.** It refuses that setting at once, and names `kavra node`, which the manual uses for secured nodes.

**Cost.** None.

**Test.** `ClusterCommandTest`.
