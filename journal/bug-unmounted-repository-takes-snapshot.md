# A snapshot was stored only below a missing mount

**Found by** an independent tester (a model).

**Symptom.** After a failed `_verify` through a controller without its NFS mount, a snapshot was `SUCCESS`. With the mount back, it was gone.

**Cause.** The check created the repository's directories on the local disk, and their existence was the only test of the mount. The other nodes' uploads failed, so the controller supplied every shard.

**Fix.** A check never creates a registered directory. Such directories can also date from an earlier release or a failed first registration, so each snapshot begins with a probe, and fails if some other node lacks it and none sees it.

**Not chosen.** A repository id in the map changes two formats, and does not help before finalization.

**Cost.** One empty file and one round trip for each snapshot. With two nodes, a snapshot fails if either lacks the mount. A node with such stale directories still lists the repository as empty.

**Tests.** `SnapshotScenarioTest.checkOfAnUnmountedRepositoryCreatesNothing` and `snapshotFailsIfNoOtherNodeSeesTheControllersFiles`.
