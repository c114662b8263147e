# `cluster start` waited five minutes for nodes of an earlier release

**Found by** an independent tester (a model).

**How it showed.** With nodes of 0.2.0 still running from the directory, the command printed nothing until its timeout. No release had this bug.

**Cause.** The launcher waits for an answer with the node's `process_id`, which 0.2.0 does not report. `add` and `restart` launched a node that could not
talk to its peers, and `restart` upgraded that node's directory.

**Fix.** `start`, `add` and `restart` compare the release of each running node with their own before they launch or stop any. The error names both releases and the commands that upgrade.

**Cost.** One more request to each running node, which takes 5 s if the node is paused.

**Test.** `LocalNodeTest.answersOfAnotherProcessOrReleaseDoNotMakeANodeReady`.
