# A script that copied two busy tables was refused

**Found by** an independent test of the core, run by a model.

**Showed.** `BEGIN; INSERT INTO out SELECT ... FROM a; INSERT INTO out SELECT ... FROM b; COMMIT` on a new handle raised `ConflictError` beside appends to both sources.

**Cause.** A write's sources count as shown, so `b` must fit `a`. The script opened early only the tables that one statement reads together.

**Fix.** It opens all that its writes read, through views too. Statements that come in separate calls cannot be foreseen, and there the refusal is what keeps `out` in order. The manual now says so, and to open the tables first.

**Test.** `test_a_transaction_may_copy_two_busy_tables_in_turn`.

**Cost.** Such a script looks up its sources before its first statement, and not one by one.
