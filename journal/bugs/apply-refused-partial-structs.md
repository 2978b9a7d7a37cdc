# `apply` refused partial structs that were valid one by one

**Found by** a seeded stream of changes through Kafka Connect, written by a model.

**Showed.** A key's rows gave a struct as null, `{x, y}`, `{y}` and `{x}`. With `x` required, the batch was refused. So was a row that left out the struct, followed by `{y}`, though the table had an `x`.

**Cause.** Later rows gave all that the second did, so it was dropped. The third then had no `x` to keep. In the other case, a struct's type had to have `x` even where every row was null, and a transaction sought `x` in its own first row before that was filled.

**Fix.** `draft/steps.rs` also keeps the row that made each struct with a required field. A struct that is null in every row needs no fields, and a transaction fills its earlier rows before it refuses.

**Test.** `test_apply_keeps_the_row_that_gave_a_struct_its_required_field` and `test_a_required_field_is_kept_through_a_row_that_leaves_out_its_struct`.
