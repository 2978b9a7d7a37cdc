# A transaction yielded to half of another, if either had appended

**Found by** an independent test of the fix of yielding, run by a model.

**Showed.** It yielded in one table. In a second, which it had not read, its upsert removed the row that the other had appended, or its append doubled the other's key.

**Cause.** The rules of conflicts were asked whether it could come first there, and by those an append meets nothing.

**Fix.** It is refused if one of the two adds plain rows there and the other does more than append.

**Test.** `test_it_is_refused_if_an_append_keeps_it_from_coming_first_in_every_table`.

**Cost.** It is refused even if their keys differ.
