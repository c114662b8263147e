# One cut-off node hid one alert and raised others

Found by an independent tester (a model).

## Symptom

While one of three nodes reached no peer, `KavraCopiesMissing` did not fire. `KavraShardUnavailable` and `KavraNoController` did, and their first step names `kavra recover`.

## Cause

A node without a controller reports red and its own view of the shards, and the rules took the worst value of all nodes.

## Fix

The rules read the nodes that reach a controller. If none does, `KavraNoController` fires, and `KavraShardUnavailable` needs every node that misses a peer to agree.
A single node without a controller raises `KavraNodeDown`, also if it never joined.

## Cost

A single cut-off node is reported after 2 minutes, not 15 s.

## Test

`AlertRulesIT`.
