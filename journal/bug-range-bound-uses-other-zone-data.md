# A range on an earlier date field resolves zones by other data than its values

- **Found by:** an independent reviewer (a model). It was a regression of the [bundled time zones](bug-time-zone-data-differs.md).
- **Symptom:** After the finalization, `term` found a date in `America/Vancouver` that 0.4.0 had stored, and `range` with the same text did not.
- **Cause:** A search gives an earlier field the wider syntax of version 5, which had come to include the bundled database.
- **Fix:** A search takes the syntax of its feature version, and the time zones of the field.
- **Test:** `TimeZoneDataTest.searchResolvesZonesAsItsFieldDoes`. The reviewer's script showed the failure.
