# Updates in place doubled the columns

**Found by.** An independent tester (a model), who tested the new column limit.

**How it showed.** On a node at its column limit, 505 updates with values over 2^31 ended it, again at each restart.

**Cause.** A column has 4 bytes a document until one value needs 8, and updates in place are never refused.

**Fix.** New documents are also refused once the columns, if all were widened, would be 30% past their limit. Refusing
the update instead is impossible: whether it widens a column differs between replicas.

**Cost.** A node holds 35% fewer small values in `long` fields than in `integer` ones. Restored columns and those of
earlier releases are checked only at their present width.

**Test.** `EngineMemoryTest.columnLimitLeavesRoomForUpdatesThatWidenEveryColumn`.
