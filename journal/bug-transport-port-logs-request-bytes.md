# The transport port logged an HTTP request with its API key

Found by an independent tester (a model).

## Symptom

A plain request to the transport port of a secured node was logged in hexadecimal. Such connections wrote 3 MB of log a second.

## Cause

`InboundConnection` logged the message of every failure, and that of `NotSslRecordException` holds the input.

## Fix

That failure gets a fixed text, and other messages at most 500 characters. Connections without a handshake share ten lines a second.

## Cost

A flood can hide the line of a misconfigured peer.

## Test

`NettyTransportTest.plainTextToATlsPortIsLoggedAtALimitedRateWithoutItsBytes`.
