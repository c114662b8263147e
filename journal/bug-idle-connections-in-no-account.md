# Idle connections were in no account

Found in a review of the code.

## Symptom

3,000 idle connections took 7.8 MB that no account counted. The limit of 20,000 thus allowed about 52 MB, and by the estimate for TLS 320 MB, on a heap of any size.

## Cause

Only connections without a key were counted.

## Fix

A connection counts in the account `connections` from its first valid key until it closes. Beyond 8 MB, a new one is closed while that account is at its limit.

## Cost

20,000 HTTPS connections need a heap of about 1 GB. A node whose heap is full takes no more than about 2,000 connections, or 500 with HTTPS.

## Test

`RetainedHeapIT.idleConnectionsAreInAnAccount` and `ConnectionMemoryTest`.
