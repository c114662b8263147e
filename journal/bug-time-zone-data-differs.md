# A stored date depended on the JDK's time zone data

- **Found by:** a review of the project's records. It was not shown on processes with two JDKs.
- **Symptom:** A date with a zone name was refused by a JDK that lacks the zone, and had another instant on one with other rules. Replicas, or a replay after an update, could then differ.
- **Cause:** Each replica parses the source, and `DateFormat` resolved names through the JDK.
- **Fix:** A date field that is mapped at feature version 5 resolves them by `BundledTimeZones`, the IANA database 2026e in ThreeTen-Backport. A test pins that release.
- **Rejected:**
  - Adding the zones to the JDK's fingerprint makes most patch releases of the JDK need an override, also for users who write no zone name.
  - The coordinator could log the instant beside the source, but a move parses stored sources again, so it must be stored with the document.
  - Replacing the JDK's provider for the process changes the replay of older entries.
- **Cost:** A library of 0.5 MB. Dates miss later changes of the law until a feature version brings a newer database. The JDK's own `SystemV/` zones are refused.
- **Not covered:** Earlier fields keep the JDK's data, since moves parse their sources again. The pattern letters `z` and `v` find the zone of an abbreviation in the JDK's locale data.
- **Tests:** `TimeZoneDataTest` registers a zone, as an update would; its case for an earlier field is expected to fail. `DateRulesScenarioTest.inferredDateFieldUsesTheBundledTimeZones`.

## Earlier fields: no fix is possible

Release 0.4.0 logs and stores a date's text, and not the zone data under which it acknowledged the write. Take two clusters that acknowledged the same write, on JDKs that differ about its zone.
Their log entries and sources are equal, and their instants differ. A replay or a move has only the entry or the source, so any rule that ignores the JDK gives both the same instant, and is wrong for one.
A rule that refuses a zone drops an acknowledged write at the replay. Before the finalization, replicas of 0.4.0 also apply each new entry by their JDK, so an upgraded replica with another rule would differ from them on one JDK.

The bundled data would do that harm today. The JDK 25 of the tests has database 2026a: 16 of its zones are not in 2026e, and 11 others, such as `America/Vancouver`, have another offset in January 2027.
Switching at the finalization would shift those dates at their next move or update, on clusters whose replicas agree now.
