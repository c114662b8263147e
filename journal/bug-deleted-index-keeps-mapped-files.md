# Deleting an index during a move kept its files mapped

**Found by.** An independent tester (a model).

**How it showed.** Nodes kept about 60 mappings of deleted segment files, and with them the disk space.

**Cause.** An import that finished loading after its replica had closed was never released.

**Fix.** The engine tracks its prepared imports and its flushes and merges, and frees them when it closes.

**Cost.** None.

**Test.** `EngineMemoryTest.closingAnEngineDiscardsItsPreparedImports`.
