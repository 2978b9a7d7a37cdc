# A Flink Top-N kept rows that had lost their rank

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** From a table with a key, `SELECT id, rn ... WHERE rn <= 2` into a table with the key `id` kept displaced rows. `WHERE rn = 2`, `LIMIT 3 OFFSET 1` and a join of ranked rows also left wrong rows.

**Cause.** Such a Top-N updates ranks and not rows, and Flink 2.1 makes three mistakes with it.

- The planner takes the input's key for a key of those updates, so it asks for no old rows. Nothing then retracts a displaced row. The same holds for a `LIMIT 1`.
- When rows move up, each comes with its new rank before its old one is retracted. A sink or a join that goes by the row's own key then loses it.
- With an offset and no rank selected, the operator sets each change's kind on the row in its state. A later retraction does not equal that row, and is passed over.

**Fix.** These Top-Ns give old rows to a lake's sink. `Ranks` wraps the function, to hold each new row back behind the next retraction, and to give copies and leave the state's rows as inserts. The job's graph and the form of its state stay the same. Wrong rows that a job has already written stay, so it must start afresh.

It costs a copy of each change, and an old row for each update. The key of another connector's sink is unknown, so it gets those old rows as deletes if the input may have a key, even if its own key is the rank. A join behind such a Top-N gives that sink its old rows as deletes too.

**Test.** `RanksTest`, whose queries `QueriesTest` and `OtherSinksTest.ranksAgreeWithPlainRows` also run on random changes.
