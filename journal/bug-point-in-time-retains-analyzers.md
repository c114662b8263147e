# Open points in time kept replaced analyzers in no account

Found by an independent tester (a model).

## Symptom

Updates of synonyms ended a node that held points in time.

## Cause

A retained snapshot keeps its schema, and so its built analyzers. Only the encoded definition was charged.

## Fix

The sweep of `PointInTimeStore` adds up the replaced analyzers and mappings, newest first, and ends the points in time beyond an
eighth of the heap.

## Cost

Those points in time get 404 with the reason. The bound is separate from the heap accounts, and no metric shows it.

## Test

`DefinitionMemoryIT.oldestPointInTimeWithReplacedAnalyzersEnds` and `ReplacedDefinitionsTest`.
