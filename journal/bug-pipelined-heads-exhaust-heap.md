# The heads of pipelined requests exhausted the heap

Found by an independent tester (a model).

## Symptom

60 connections with 125 waiting requests of 16 KB each ended a node with 512 MB.

## Cause

A complete head was in no account, and an administrative request kept all its headers for the audit log.

## Fix

A request keeps only its checked head, and reserves it. The audit log uses that head. Undecoded input, refusals and the decoder's line buffer
are reserved too. A further request of a connection is decoded only while half of the budget is free, so pipelining waits instead of getting 429.
After a disconnect, the remaining writes are still decoded, up to the first refusal.

## Cost

Pipelined reads run one at a time while half of the budget is in use.

## Test

`HttpServerTest.waitingHeadsAreChargedAndStopTheReadingOfMore`. `disconnectCancelsNoWriteBeyondThePipelineLimit` guards the last rule.
