# A burst of elections raised no alert

Found by an independent tester (a model).

## Symptom

Five elections in 20 s did not fire `KavraLeadersChanging`.

## Cause

The rule counted the scrapes in which a term changed.

## Fix

It takes the increase of each shard's highest term in 10 minutes. The increase of each replica's term would fire whenever a new replica learns the term.

## Test

`AlertRulesIT`.
