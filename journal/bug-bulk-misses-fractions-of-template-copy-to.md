# A bulk missed the fractions of a template's `copy_to` target

- **Found by:** the importer's generated test, and confirmed by an independent tester (a model).
- **Symptom:** One template copied `price_*` to an unmapped field, and another mapped integers as `integer`. A bulk with 5 and 5.5 gave the target that type, and a range above 5.2 matched nothing.
- **Cause:** The look-ahead parses each document once, under a mapping that has neither the field nor its `copy_to`.
- **Fix:** A new field with a fraction also marks the unmapped targets of its template. Replicas use the same scan for stored documents, so this needs feature version 5.
- **Cost:** The scan builds the added fields of each document that has a fraction in a new field.
- **Test:** `InferenceContextTest.targetOfATemplatesCopyHasTheFractionsOfItsSource`.
