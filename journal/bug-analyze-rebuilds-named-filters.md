# `_analyze` built named components without reserving them

Found by an independent tester (a model).

## Symptom

Two requests that named a list of 250,000 words 32 times ended the node.

## Cause

Each entry of `filter` builds its own copy, and only synonym filters reserved.

## Fix

`IndexAnalyzers.listTokens` reserves every component before it builds any.

## Cost

Such a request gets 413 or 429.

## Test

`AnalyzerMemoryTest.analyzeRequestReservesEachUseOfANamedFilter`.
