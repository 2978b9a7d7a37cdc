# Connect ignored a required field's default

**Found by** an independent reading of the connectors against their engines' sources, by a model.

**Showed.** A required field that was left unset was saved as null, or its record refused.

**Cause.** Every field was read without its default, which is right only for an optional one.

**Fix.** A required field is read with its default.

**Test.** `TaskTest.unsetRequiredFieldsMeanTheirDefaults`.
