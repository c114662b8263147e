# A bulk missed a fraction in a string

- **Symptom:** A template mapped integers as `integer`. A bulk with `5` and `"5.5"` gave the new field that type, which indexes 5.5 as 5. With the number 5.5, the field became a `double`.
- **Cause:** The look-ahead for fractions read a string as a number only under `numeric_detection`, although a number field coerces it.
- **Fix:** A string that is a number with a fraction counts too. Replicas use the same scan for stored documents, so this needs feature version 6.
- **Test:** `InferenceContextTest.fractionInAStringKeepsAFieldFromTheTemplateForIntegers`.
