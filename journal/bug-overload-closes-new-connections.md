# Large requests made a node close new connections

- **Found by:** an independent tester (a model). It is a regression of [counting idle connections](bug-idle-connections-in-no-account.md).
- **Symptom:** With 2,200 open connections and a heap of 256 MB, large requests made the node close 56% of new connections, probes included.
- **Cause:** The limit of connections followed the free heap of the moment.
- **Fix:** A connection is refused only if it does not fit beside the stored data. Requests yield to counted connections.
- **Cost:** New connections can take heap that running requests have reserved, until those end.
- **Test:** `ConnectionMemoryTest.runningRequestsKeepOutNoConnection`, which failed without the fix.
