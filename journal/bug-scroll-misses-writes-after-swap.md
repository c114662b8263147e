# A scroll returned old versions after a live reindex

**Found by.** The project's own records.

**Symptom.** An open scroll of the alias kept reading the write-blocked source, and returned deleted documents with status 200.

**Cause.** A scroll keeps the index ids of its first page.

**Fix.** A scroll id names the requested alias of each index whose own name the request does not list. A later page gets 404 if that index has lost the alias and has a write block. A scroll of the old index by name continues, as does one after a manual swap without a block.

**Failed attempt.** The first version fell back to any alias of the index. A tester (a model) showed that a manual rollover then ended a scroll of `logs-*`.
The second ignored the alias if a pattern also matched the index. Another tester (a model) showed that a scroll of `listings*` then returned overwritten versions.

**Cost.** The longer id needs feature version 5, so a scroll that starts before the finalization is not covered. A manual rollover ends a scroll if it blocks the old index and removes an alias that the pattern matches.

**Test.** `JobsIT.scrollOfAnAliasEndsWithTheSwapOfALiveReindex`.
