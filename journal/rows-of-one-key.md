# The rows of one key have no order

**Problem.** An append reads nothing, so it can leave a key in several rows. An upsert that left columns out took their values from the key's *newest* row, which meant the one with the highest id.
But ids follow the order of files, and every write that makes new rows for old ones gives new ids. So each of them had to keep an order that nothing else needed, and each that did not gave a wrong value in silence.

**What was tried.** Four fixes, each of which left a narrower bug:

| Fix | Cost | What it left |
|---|---|---|
| [Updates and appends write a key's rows in layers of files](bugs/update-swapped-a-keys-rows.md) | 40 bytes a row, and a refusal beyond 256 files | An append kept only a key's last 16 rows in order |
| [Huge writes close their files early, or read their keys back](bugs/huge-write-swapped-a-keys-rows.md) | More files, and another refusal | |
| [Redone upserts use the same writer](bugs/a-redone-upsert-swapped-a-keys-rows.md) | | A transaction's row still counted as newer than that of an append which came after it in the serial order |
| [An engine's copies are recognised by their values](bugs/engines-rewrite-swapped-a-keys-rows.md) | One delete rewrote three million rows | An engine does not say which row replaces which, so its updates could not be mended at all |

**Decision.** Nothing chooses among a key's rows. A partial upsert fills its row from each old row of the key, and is refused unless all the results are equal (`draft/fill.rs`).
To compare the results, and not the old columns, makes the test exact for the fields of structs and for rows that each leave out something else. Rows are hashed only if some key of the chunk has two.

| Other options | Why not |
|---|---|
| Refuse every partial upsert of a doubled key | A source that delivers at least once appends equal rows, and those have one right answer |
| Store each row's age in a column | Every engine would have to copy it, and a transaction's place in the serial order is not its version |
| Refuse the append | It would have to read |

`doubled.rs`, `copies.rs` and the successors in editors and in engines' shares went: about 510 lines, for 30 new ones. So did both refusals of large updates.

**What lands.** Of 100 partial upserts of 10 random keys among 1,000, each after one other write, from one seed:

| The other write | `e26faa0a` | Now |
|---|--:|--:|
| An upsert of a whole row | 100 | 100 |
| An append of a new key | 100 | 100 |
| An append that repeats a row's kept values | 100 | 100 |
| An append that corrects a row | 100 | 64 |

Corrections must now be upserts. The model test below fails at `e26faa0a` with each of its seeds.

**How it meets the rest.**

- `upsert`, `apply`, `INSERT OR REPLACE`, transactions and the connectors' staged changes all fill in that one place. A write that has not read its table is refused at its commit, and one that has, at the call.
- An append that doubles a key after its values were copied trips the upsert's guard. The upsert then copies again, or is redone, and is judged by the new rows.
- An upsert whose left-out columns have never held a value reads nothing. All the old rows are null there, so they agree.
- The refusal tells its caller something about the rows, so a serializable transaction has then read those keys.
- `get`, scans, `UPDATE`, `MERGE` and the changes give or change every row of a key. Without old rows, the first new row of a key in a commit is labelled `upsert` and any others `insert`, which leaves a copy with the same rows whichever is first.
- Connect looked at the newest row to tell whether a required field has a value to keep. It now looks at all of them, and leaves the refusal to the core.
- Compaction, cleanup, backup and repair keep row ids, and never relied on the order. No stored byte and no step of a commit changes, so the model and the simulation, which know no columns, are as they were.

**Tests.** `api/test_doubled_keys.py` tries each way to make a partial upsert. `api/test_doubled_keys_model.py` races random statements, transactions and appends on three keys, and holds each outcome against a list of rows.
