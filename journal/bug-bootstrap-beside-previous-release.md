# A bootstrapping node did not yield to a cluster of release 0.3.0

## How it showed

A node of an unfinalized cluster lost its disk, and started release 0.4.0 with `--bootstrap`. No data was lost.

- With only 0.3.0 seeds, it stayed in a cluster of its own. Index requests got 503, while its health was green and its upgrade `finalized`.
- With a 0.4.0 seed it joined, but release 0.3.0 then refused to start on its directory.

Neither happened without `--bootstrap`, or with release 0.3.0 on the emptied disk.

## Cause

A new cluster starts at feature version 4. Its handshake required that version, so 0.3.0 seeds looked as if they were down.
When the node did yield, it quarantined its version 4 map. Release 0.3.0 reads quarantined maps at each start, for their addresses.

## Fix

A request to an address announces every version that the release supports. Such a connection carries that one request, and inbound
connections and those between members still require the cluster's version. A node that leaves an empty cluster deletes its map.

Accepting 0.3.0 on every connection of an empty cluster would have let it join, and receive a map that it cannot decode.

## Tests

`RollingUpgradeIT.bootstrapOnAnEmptiedDiskJoinsThePreviousReleaseAndCanBeRolledBack` and
`NettyTransportTest.requestToAnAddressAnnouncesTheOldestSupportedVersion`.
