# `apply` refused partial structs that were valid one by one

**Found by** a seeded stream of changes through Kafka Connect, written by a model.

**Showed.** A key's rows gave a struct as null, `{x, y}`, `{y}` and `{x}`. With `x` required, the batch was refused.

**Cause.** Later rows gave all that the second did, so it was dropped. The third then had no `x` to keep.

**Fix.** `draft/steps.rs` also keeps the row that made each struct with a required field.

**Test.** `test_apply_keeps_the_row_that_gave_a_struct_its_required_field`.
