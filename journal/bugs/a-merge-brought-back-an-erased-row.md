# A merge brought back a row that was deleted from both of its tables

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** A merge was about to insert a key. Another client deleted it from the source, and then from the target, where it matched no row. The merge was saved, and the row was there for good. An `INSERT ... SELECT` did the same.

**Cause.** A pass looked at the sources only if a missed commit had added or taken a row. A delete by any other condition did not even refuse the first try. An insert read its table for keys after its sources, and was made again whatever those had had.

**Fix.** Every pass that moves its basis looks at the sources. A statement that has any [asks to be refused](../all-that-a-write-has-read.md) by a condition that may have met its rows. An insert into a table with a key has that table in its snapshot.

**Test.** `sql/test_races.py`, with the rivals that erase, and `test_an_insert_does_not_bring_back_a_key_that_its_source_has_lost_too`.

**Cost.** Such a statement makes a pass after a condition that matched nothing. If it is far behind, it is checked against the log itself, and not against write sets. An `INSERT ... SELECT` looks up its table before its snapshot.
