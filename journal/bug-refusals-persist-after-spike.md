# After a spike, a node kept refusing the few clients that it had served before

Found by an independent tester (a model), before the release.

## Symptom

24 clients kept one core busy without a refusal. After a spike of 200 clients, they got 429 for a quarter of their searches, and still did 30 s later.

## Cause

Since [the earlier shedding](bug-overload-shed-too-late.md), an overloaded level refused searches at any length, and each refusal prolonged the overload. Busy clients never let the delay fall below the target.

## Fix

A queue of under 32 tasks is shed only within 10 s of its last having 32. It may then grow again, which an overload makes it do and a few clients do not.

## Cost

Such clients are still refused for 10 s after a spike. A lasting overload of costly searches answers some of them late once in 10 s.

## Test

`OverloadLimitsTest.fewBusyClientsAreNotRefusedLongAfterASpike`.
