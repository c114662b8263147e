# An index that elasticdump copied lost its settings and analyzers

**Symptom.** elasticdump 6.125.1 exited with 0, in both directions, but the target had default settings.

**Cause.** It sends the source's `GET _settings` to the target's `PUT /index`, less a few keys, and a refusal does not change its exit code. Inbound, `index.replication.type` was an unknown setting. Outbound, every index showed `index.partitions_per_generation`, which OpenSearch does not know. Its search for the documents, with `"stored_fields": ["*"]`, got 400 as well.

**Fix.** A new index drops the settings that either product generates. The list covers what OpenSearch 3.5 showed for an index that was created, shrunk, cloned, split or closed, and the keys of a restore, a remote store and a full disk. They are dropped on the coordinator rather than stored: they describe another index, and OpenSearch would refuse several of them on the way back. `PUT _settings` still refuses them.

Our own settings are shown only if they were set, and otherwise under `defaults` with `include_defaults`. An index that sets one still cannot be created on OpenSearch unchanged. Hiding it would lose it in a copy between two of our clusters.

`stored_fields` ignores names that are not mapped with `store`, as OpenSearch does, and refuses those that are.

**Test.** With 19,406 Icecat products, elasticdump now copies settings, mapping, documents and aliases in both directions. `ConnectorRequestsIT` and `IndexSettingsTest.newIndexDropsTheGeneratedSettingsOfAClonedOpenSearchIndex`.
