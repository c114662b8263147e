# `keep_alive` ran during a page

Found by an independent tester (a model). The page directly after a slow one got 404.

## Cause

A node renewed its part only when a sub-request arrived. Counting the running sub-requests there would not suffice: a search also waits for admission, and for slower nodes.

## Fix

The coordinator sends `point_in_time.renew` to the nodes of the parts at the start of a search, every 250 ms, and at its end, also after a 429.
All but the last postpone the start of `keep_alive` by 1 s, so a lost coordinator keeps nothing for long.

## Cost

At least two small messages for each page and node. The message needs feature version 5, so an unfinalized cluster keeps the old behaviour.

## Test

`PointInTimeLimitsTest.keepAliveStartsOnEveryNodeWhenASlowPageEnds`.
