# One valid document made a bulk loop until its timeout

**Found by.** An independent tester (a model).

**How it showed.** Under `false_allow_templates` with a template for `long`, a new field with `[42, 42.5]` gave every
item of the bulk 503.

**Cause.** Validation matched the template and asked for a new field. Inference saw the fraction, looked for a
template for `double`, found none and added nothing.

**Fix.** Where only templates add fields, inference falls back to the one for `long`.
If validation and inference ever disagree
again, that write alone fails at once.

**Cost.** None.

**Test.** `WriteValidationScenarioTest.templateForIntegersAppliesBesideAFraction`.
