# `apply` dropped the fields that an earlier row gave in an encoded struct

**Found by** an independent test of the core, run by a model.

**Showed.** Two batches gave one key `{s: {a: 5}}` and `{s: {b: 5}}`, with the structs in dictionaries. `a` was saved as null.

**Cause.** The plan of steps took an encoded struct for a plain value, so the later row seemed to give all of it.

**Fix.** `draft/steps.rs` decodes dictionaries and runs of structs.

**Test.** `test_apply_keeps_the_fields_of_encoded_structs`.
