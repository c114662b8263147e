# Partial TLS handshakes exhausted the heap, on either port

Found by an independent tester (a model).

## Symptom

18,000 connections to the HTTPS port, or 11,000 to the transport port, each sent 31 KB of a handshake. A node with a small heap exited.

## Cause

Only the number of HTTP connections had a limit, whatever the heap. On the transport port, the handshake timer also kept each closed channel for 5 s.

## Fix

`UnauthenticatedConnections` counts a base size and the input of every connection until its first valid key, or its transport handshake.
Past 1/16 of the heap for HTTP, or 1/32 for the transport, the oldest are closed. Refusing the newest would let stalled connections keep
every client out. A closed channel cancels its timer.

## Cost

With a heap of 1 GB, about 3,000 HTTPS connections can be between their start and their first request. The sizes are estimates.
A heap histogram showed 4.5 KB for a silent HTTPS connection, and 7.1 KB for an idle one after its first request. No limit but their number counts the latter.

## Test

`UnauthenticatedConnectionsTest`.
