# `cluster start` waited for a drained node to vote

**Found by** an independent tester (a model).

**How it showed.** With one of three nodes drained, the command did not return although the cluster was green.

**Cause.** `LocalCluster.isReady` expected three metadata voters of any three nodes.

**Fix.** It counts only active nodes.

**Cost.** None.

**Test.** `LauncherIT.startReturnsIfOneOfThreeNodesIsDrained`.
