# One full name meant one table in SQL and another in Python

**Found by** an independent test of the core, run by a model.

**Showed.** SQL created `default.orders`. Python's `create_table("default.orders", exist_ok=True)` made a second table, and `DROP TABLE default.orders` then dropped the first.

**Cause.** SQL strips the default namespace from a name, while the core took it for a name with a dot in it.

**Fix.** No table or view is given such a name, and the error says what to write. One that has it already can still be opened and renamed.

**Test.** `test_nothing_is_given_a_name_that_sql_would_take_for_another`.

**Cost.** None.
