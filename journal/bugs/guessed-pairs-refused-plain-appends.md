# Racing appends were refused for a pair of columns that only looked like a key

**Found by** an independent test of the connectors, run by a model.

**Showed.** Two PyIceberg appends of 100 rows, each row with an id of its own, raced on a table with no key. The second was refused in 4 of 15 runs.

**Cause.** A customer and an amount told all the rows apart by chance, so the first repeat of that pair looked like two upserts of one row.

**Tried.** Pairs counted only if the first column did not tell the rows apart. Three runs of 15 were still refused, and two upserts by a pair of later columns doubled a row again. That is worse, so it was undone.

**Ended** by [a rule that guesses no key](../catalog-guesses-nothing.md): racing appends are refused or saved by `ledgerline.blind-appends`, and no longer by chance.
