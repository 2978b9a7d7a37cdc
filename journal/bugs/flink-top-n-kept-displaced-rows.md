# A Flink Top-N keeps rows that have lost their rank

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** From a table with a key, `SELECT id, rn ... WHERE rn <= 2` into a table with the key `id` keeps displaced rows. `WHERE rn = 2` and `LIMIT 3 OFFSET 1` also leave wrong rows.

**Cause.** From reading, in the first case the rank gives the sink no old rows. The others have not been traced.

**Open.** No fix has been tried.

**Test.** It has none yet.
