# A stored date depends on the JDK's time zone data

- **Found by:** a review of the project's records. It is open, and was not shown on processes with two JDKs.
- **Symptom:** A date with a zone name is refused by a JDK that lacks the zone, and has another instant on one with other rules. Replicas, or a replay after an update, can then differ.
- **Cause:** Each replica parses the source, and `DateFormat` resolves names through the JDK.
- **Options,** none of them built:
  - Adding the zones to the JDK's fingerprint makes most patch releases of the JDK need an override, also for users who write no zone name.
  - A bundled table must be fixed for each index, whose dates then miss later changes of the law.
  - The coordinator could log the instant beside the source, but a move parses stored sources again, so it must be stored with the document.
- **Test:** `TimeZoneDataTest` registers a zone, as an update would, and is expected to fail.
