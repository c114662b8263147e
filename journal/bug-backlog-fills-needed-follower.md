# A backlog filled the disk of a needed follower, and searches failed

**Found by** an independent tester (a model).

**How it showed.** A follower with 14 MiB free had missed 30 MB of entries when the other follower stopped. The leader sent them, the replica stopped on
a full disk, and every search got 503 while two of three nodes ran.

**Cause.** `Leader.shouldPause` resumed a needed follower whatever its backlog, and a follower appended entries without checking its space.

**Fix.** A follower refuses committed entries that would leave under 8 MiB, or under 8 times their size if that is less. It counts what all logs of its node have
appended since the last measurement. It then reports `FULL`, which pauses it until they fit, and still answers read barriers.

**Failed attempt.** Checking new entries too refused small ones while an export filled the disk for a moment, although preallocated space could hold
them.

**Changed test.** `FullSourceScenarioTest.moveReportsItsCauseThroughChangesOfLeader` assumed that its move never completes, but a replaced replica can free
space. It now checks from second 30 instead of 180, for at least 120 s, until second 300 or the move's completion.

**Cost.** A backlog that would only just fit now waits for space, and so do deletes. One more value in the protocol.

**Test.** `DiskSpaceScenarioTest.searchesContinueIfTheBacklogDoesNotFitANeededFollower`.
