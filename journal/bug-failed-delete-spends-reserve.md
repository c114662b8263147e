# A deletion that gets 404 spends the disk space that is kept for deletions

- **Found by:** an independent tester (a model).
- **Symptom:** On full disks, `DELETE` of a missing index freed the reserve. Another process took the space, and the next deletion got 503.
- **Cause:** The release preceded the resolution of the names.
- **Fix:** A node requests the release only if its own map has a named index.
- **Test:** `DiskSpaceScenarioTest.deletionOfAMissingIndexKeepsTheReserve`.
