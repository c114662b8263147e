# `--bootstrap` founded a second cluster

Found by the project's own records, and confirmed on real processes by an independent tester (a model).

## Symptom

Two of three seeds were emptied, the third was down, and one was started with `--bootstrap`. The new cluster acknowledged writes
and answered 404 for old documents, also after the third seed returned.

## Cause

`SeedCheck` accepted the answers of a majority of the seeds. A silent seed may hold the only evidence of the old cluster.

## Fix

Every seed must answer before the first index is created. A cluster that has held an index is exempt. If every seed was emptied,
no evidence remains among them. The controller checks its own seeds too, because the requesting node may list fewer.

## Cost

A first deployment creates no index until all its seeds run.

## Test

`AbsentNodeScenarioTest.bootstrapWaitsForTheLastSeedAndJoinsItsCluster`.
