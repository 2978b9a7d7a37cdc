# A null list of fixed size is refused by a column of lists whose items are required

**Open.** It is an error, and nothing is lost. A column of fixed size takes it. `test_a_null_list_of_fixed_size_has_no_null_items` is expected to fail.

**Showed.** `[None, [1, 2]]` as lists of two, given to a list of required items, is refused for holding nulls.

**Cause.** A null list of fixed size still has its places, which pyarrow fills with nulls. They are kept as it becomes a list, and Arrow counts them.

**Not tried.** The places under a null could be left out.
