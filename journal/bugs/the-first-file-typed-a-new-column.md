# Only the first file decided the type of a new column

**Found by** an independent test of the clients, run by a model.

**Showed.** `append t a.csv b.csv --merge-schema` stored `01067` as 1067 if the first file had `10115` in that new column.

**Cause.** The files were folded into one schema, in which an earlier file's guess passed for a type of the table's.

**Fix.** `files/new_columns.rs` keeps apart the types that the table or a typed file has declared. Any other gives way to one that suits both guesses, and in the end to text.

**Test.** `cli/test_new_columns.py`, in both orders.

**Cost.** None: each file is read as often as before.
