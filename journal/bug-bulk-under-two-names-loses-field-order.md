# A script overtook a postponed one, and mapped its field

**Found by.** An independent tester (a model).

**How it showed.** A bulk had one id under an alias and under its index. The second script set a new field to "A-1", and got 400, because a later script of another id had made it a `long`.

**Cause.** The second write of the id waits for the next chunk. Later writes that add fields waited with it, but not scripts, whose fields only a shard knows.

**Fix.** A script with an unmapped path is postponed too.

**Test.** `ScriptedUpdateIT.scriptDoesNotOvertakeOneThatWaitsForItsIdUnderAnotherName`.
