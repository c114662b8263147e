# Health was green while a voter could open no connection

Found by an independent tester (a model).

## Symptom

A follower accepted connections but could open none. Health stayed green and it was never replaced. Stopping another voter then
stopped all writes.

## Cause

A response uses the requester's connection, so the node answered polls. It also received entries, and looked current. Its
acknowledgements need its own connections.

## Fix

A polled node probes the controller over its own connection. After two failures it says so, and the controller counts it as
silent, which leads to its replacement. For a cut of a single link, leaders report their silent voters. A replica that is silent,
or knows no leader, for two poll intervals makes health yellow.

## Cost

Each node sends the controller at most two small requests a second.

## Test

`MissingCopyHealthScenarioTest.voterThatCannotOpenConnectionsIsYellowAndThenReplaced` and
`idleVoterWithoutALinkToItsLeaderIsYellow`.
