# All accounts at once exhaust a heap of 512 MB

- **Found by:** a run of `AllAccountsIT` on e5a7e793, with three nodes on 8 idle cores. It is open.
- **Symptom:** In both completed runs, one node exited with `OutOfMemoryError` in the case that fills the columns first. The other case passed. Four earlier runs, on fewer and busy cores and older code, had passed.
- **Cause:** Unknown. The accounts leave [little room](memory-limits.md#all-accounts-at-once). Memory that grows with the cores, and the JVMTI handler that replaced `ExitOnOutOfMemoryError`, are not excluded.
- **Untried:** A heap dump at the exit, and the same run on earlier commits.
- **Test:** `AllAccountsIT`. It is long and does not always fail, so it is not marked as an expected failure.
