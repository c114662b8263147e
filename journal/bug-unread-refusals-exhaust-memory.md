# Unread 401 responses exhausted the heap

Found by an independent tester (a model).

## Symptom

300 connections without a key each pipelined 1 MiB of short requests and read nothing. A node with 384 MB exited.

## Cause

The limit of 128 pipelined requests stopped only the next batch of reads. Every request of a batch was decoded and refused, and its
response was in no account.

## Fix

`RequestDecoder` asks its connection before each request, and stops reading while there is no room. A connection without a valid key has one
request at a time and 100 in all, and [one limit](bug-https-handshakes-exhaust-heap.md) counts its input. On other connections the
request budget counts refusals until they are sent.

## Cost

A probe that keeps its connection to `/_ready` reconnects after 100 requests, as it already did after 60 s.

## Test

`HttpSecurityTest.connectionWithoutAValidKeyGetsABoundedNumberOfResponses` and `HttpServerTest.waitingHeadsAreChargedAndStopTheReadingOfMore`.
