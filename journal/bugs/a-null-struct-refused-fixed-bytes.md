# A null struct was refused beside one with bytes of a fixed length

**Found by** an independent test of the clients, run by a model.

**Showed.** An append of `[{'s': {'x': b'ab'}}, {'s': None}]` got `InvalidInputError`, if `x` was fixed binary or a UUID.

**Cause.** pyarrow fills the member of a null struct with empty bytes, and the cast judged those too.

**Fix.** Values under a null are masked before that cast, as they are for fixed lists.

**Test.** `test_a_null_struct_may_stand_beside_one_with_bytes_of_a_fixed_length`.
