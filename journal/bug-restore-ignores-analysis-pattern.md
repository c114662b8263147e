# `ignore_index_settings` ignored a pattern

- **Found by:** an independent tester (a model).
- **Symptom:** A restore that ignored `index.analysis.filter.NAME.*` got 200 and kept the filter.
- **Cause:** The pattern was reset as a literal key, and any key is valid below `index.analysis`, `index.similarity` and the groups without effect.
- **Fix:** A restore and `PUT _settings` refuse to reset any key with `*`, as they did for other patterns.
- **Cost:** Such a request now gets 400.
- **Test:** `SnapshotBodiesTest`.
