# A directory's repository that was copied into a bucket lost its blobs

**Found by** an independent tester (a model).

**Symptom.** The bucket registered as empty, and the deletion of a later snapshot erased the files of the copied ones.

**Cause.** A directory stores `kavra-snapshots/ID/content`, and a bucket `kavra-snapshots/ID`. The listed snapshot had no manifest, so it counted as damaged with the commit time 0, which protects no blob.

**Fix.** `BlobCollector` deletes nothing while a snapshot stays listed without a commit time. A registration refuses such a bucket. One that is registered already still lists and restores its own snapshots.

**Cost.** One listing for each registration.

**Test.** `S3RepositoryTest.repositoryThatWasCopiedFromADirectoryIsRefusedAndKeepsItsBlobs`.
