# `apply` through an open handle revived a field that a null struct had cleared

**Found by** an independent test of the core, run by a model.

**Showed.** Another process added `s.b` and filled it. An open handle applied `{s: null}` and then `{s: {a: 2}}` to that key, and `b` kept its value.

**Cause.** A null struct gave only the fields that the handle knew. The later row gave all of those, so the null row was dropped.

**Fix.** `draft/steps.rs` always keeps a key's newest row in which a struct is null.

**Test.** `test_a_null_struct_clears_a_field_that_the_handle_has_not_seen`.

**Cost.** A batch that makes a key's struct null and then gives it whole is written in several steps.
