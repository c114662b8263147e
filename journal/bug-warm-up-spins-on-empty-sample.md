# A warm-up never ends after an empty sample

- **Symptom:** A restarted node of a nearly idle cluster stayed `warming_up`, and health stayed yellow. `DiskRecoveryIT` timed out once, and stalled in one of six parallel runs. No release had the fault.
- **Cause:** The warm-up repeats the searches of a peer's sample. Its first sample had searches, and the next had none to send. A stream of Guava's `Iterables.cycle` over an empty list never ends, so the thread used a core indefinitely, as its stack showed.
- **Fix:** The warm-up uses the cycle's iterator, which ends for an empty list.
- **Test:** `RepeatedSampleTest`. It was written with the fix, and not run against the earlier code.
