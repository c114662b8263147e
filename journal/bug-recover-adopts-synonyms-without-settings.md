# A recovery adopted synonyms without their settings

Found by an independent tester (a model). Searches used new rules, while `GET _settings` showed the old ones.

## Cause

`IndexRepair` took the shards' schema and kept the map's settings.

## Fix

It derives the analysis and similarity settings and `max_result_window` from the adopted schema.

## Cost

None.

## Test

`RecoveryOverlapScenarioTest.settingsFollowTheSchemaThatTheMapAdopts`.
