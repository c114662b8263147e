# A restore stored settings without applying them

Found by an independent tester (a model). A restore with `index_settings` showed the new analyzers and `max_result_window`,
and used the old ones. A field that named a new analyzer then stopped every replica, at every replay.

## Cause

`RestoreOptions` merged the settings and kept the schema. The controller validated mappings against the settings, while
shards use the schema, and `DocumentPreparer` threw on the undefined analyzer. A settings change during a snapshot caused
the same mismatch, because `IndexBackup` stored the old settings with the new schema.

## Fix

A restore builds and validates its schema as `PUT _settings` does. Mappings are validated against the schema. A snapshot
stores the settings and schema of one epoch. `similarity` and `ignore_index_settings` take the same path, and
[empty lists](bug-empty-list-setting-dropped.md) survive it.

A log that already has such a schema now opens: the field refuses its values with a 400 that names the remedy. The entry
stopped every replica, so no later write was acknowledged, and the change needs no entry version. Sending the settings again
with `PUT _settings` applies them, although they equal the stored ones.

## Cost

A restore whose `index_settings` would change how a field is indexed gets 400.

## Test

`RestoreScenarioTest.indexSettingsReachTheSchemaOfTheShards` and `UndefinedAnalyzerTest`.
