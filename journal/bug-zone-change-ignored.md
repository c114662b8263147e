# Replicas were not spread after a change of zones

Found by an independent tester (a model).

## Symptom

A rolling restart gave six nodes three zones. The shards stayed where they were, and the loss of one zone stopped one of them.

## Cause

The fingerprint of a layout covered node ids only.

## Fix

It covers zones too. A fingerprint of an earlier release stays valid while its layout is spread over the zones, so an upgrade
alone plans nothing again.

## Cost

A rolling change of zones passes through a layout for each restart, unless `cluster.rebalance_delay` is longer than the time
between them.

## Test

`ZoneChangeTest`.
