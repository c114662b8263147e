# A field without its analyzer refused every document with a new field

**Found by.** A test that a model wrote.

**How it showed.** An index that release 0.2.0 had [stopped with an undefined analyzer](bug-restore-settings-stop-index.md) opened after
the upgrade. A document with an unrelated new field then got 400.

**Cause.** The controller validated the analyzers of the whole mapping for each dynamic field.

**Fix.** It validates those of the added fields.

**Cost.** None.

**Test.** `StoppedLogUpgradeIT`, which needs release 0.2.0.
