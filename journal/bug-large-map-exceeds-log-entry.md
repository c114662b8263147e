# A cluster map over 16 MB could not be changed as a whole, or recovered

**Found by.** An independent tester (a model).

**How it showed.** With 18 indices of 1 MB of stop words each, `PUT /shop-*/_settings` always got 503, and `kavra
recover` never produced a controller.

**Cause.** An update, and the whole map that a recovered group appends, had to fit one log entry.

**Fix.** `UpdateFragments` splits an update over 4 MB into consecutive entries. It applies with the last one, and a
checkpoint stores the fragments before it.

**Not chosen.** Limiting the map to 16 MB: that is less than 500 indices of 1,000 fields, and existing clusters may be
past it.

**Cost.** One log round for each 4 MB.

**Test.** `LargeMapTest`. `LargeMapScenarioTest` fails if `MapCommitter` or `ControllerService` appends one entry instead.
