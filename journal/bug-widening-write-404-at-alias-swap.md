# A widening write through an alias got 404 at a swap

Found by an independent tester (a model).

## Symptom

A first fraction for an inferred `long`, sent to an alias while `_aliases` moved it and removed its old index, got `no such index [old]`.

## Cause

The search for unsafe integers names the concrete index, and its 404 became the outcome of the write.

## Fix

`WideningCheck` reports that 404 as unavailability, so the write resolves its own name again.

## Cost

None known.

## Test

`WideningScenarioTest.wideningWriteFollowsItsAliasIfTheSearchedIndexIsRemoved`.
