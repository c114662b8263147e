# Deletes for absent indices delayed all writes

Found by an independent tester (a model).

## Symptom

64 bulks, each with deletes for 60 absent indices that match a template of 900 fields, delayed a write to another index by 10 to 14 s.

## Cause

The write coordinator's thread merged and parsed the templates for each name, before it saw that a delete creates no index. Invalid documents took the same path.

## Fix

`SchemaResolver` reads the templates only for a write that can create an index. If the cluster has templates, a request with such a write runs on the executor for slow writes.

## Cost

The request that creates an index waits behind writes with costly mappings.

## Test

`SlowMappingScenarioTest`: 200 such deletes allocated 608 MB before, against 4 MB without a matching template.
