# A replay applied an update that 0.3.0 had refused

**How it showed.** An index of 0.2.0 stored an unmapped 1.5, and 0.3.0 later inferred `long` for that field. Release 0.3.0 refused an update of the document with 400,
acknowledged a write with `if_seq_no`, and was killed. The unreleased 0.4.0 replayed the log and returned the refused update; the acknowledged write was gone.
This happened in both of two runs, but neither after a restart of 0.3.0 nor with a string in place of 1.5.

**Cause.** In an old index, an update succeeds if the rules of any feature version accept its document. The check went through `FeatureVersion.values()`,
so adding version 4, which accepts the fraction, changed the outcome of entries of version 3.

**Fix.** It considers only the versions up to that of the entry. No other main code iterated over the versions.

**Test.** `EntryVersionTest.storedFractionInAnInferredLongFailsAnUpdateOfVersion3InAnIndexOfRelease2`.
