# Searches that timed out raised no alert

Found by an independent tester (a model).

## Symptom

Every search got 429 `timeout_exception`, and `KavraSearchesRejected` did not fire.

## Cause

The coordinator counted a timeout only as a failure, because it becomes a 429 later. A 429 of the request memory budget in `Exchange` was not counted as a search at all.

## Fix

Both count in `kavra_search_rejected_total`. A timeout also stays in `kavra_search_failed_total`.

## Test

`MonitoringIT.searchThatPassesItsTimeoutGetsAStatusThatClientsDoNotRetry`, `HttpServerTest.searchesThatTheBudgetRefusesAreCounted`.
