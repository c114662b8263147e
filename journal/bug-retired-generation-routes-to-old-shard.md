# New ids depended on the shard of a retired generation

**Found by.** An independent tester (a model).

**How it showed.** Generation 1 was retired, and generations 0 and 2 moved to another shard. When the former shard was
down, new ids got 503.

**Cause.** The seal of generation 0 still named the former shard. `WriteRouter` followed it whenever the map lacked
the generation, which is also true of a retired one.

**Fix.** The router skips a generation that its map shows as retired.

**Cost.** None.

**Test.** `GenerationScenarioTest.newIdSkipsTheShardOfARetiredGeneration`.
