# A null list of fixed size was refused by a column of lists whose items are required

**Showed.** `[None, [1, 2]]` as lists of two, given to a list of required items, was refused for holding nulls. A column of fixed size took it.

**Cause.** A null list of fixed size still has its places, which pyarrow fills with nulls. They were kept as it became a list, and Arrow counted them.

**Fix.** The places under a null are left out.

**Test.** `test_a_null_list_of_fixed_size_has_no_null_items`. Of 300 drawn slices of such lists, 63 were refused needlessly, and now none is. The 24 with a null for a required item are still refused, and the rest read back as given.

**Cost.** One more copy of such a column, if it has a null.
