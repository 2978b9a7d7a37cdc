# Changes across restores, erasure, repeats, and the ids of interrupted calls

Of `e5b9216`, `881f7ea`, `7bc009d`, `aa76e49` and `33b0f09`, by someone who wrote none of them.

| Attacked | Result |
|---|---|
| Random histories with nested columns, drops, additions, imports, stale writers, compactions and restores. A copy followed every range, by key and by whole rows | By key it held. **[By rows it went wrong](../bugs/changes-doubled-restored-rows.md)** in 3 histories of 10. Fixed: 750 then agreed |
| A restore to a version between a delete and its full compaction | **[It undoes the erasure](../bugs/restore-undid-an-erasure.md),** against what `SECURITY.md` said at `9bf93ca`. Fixed where a maintainer compacts, and otherwise open |
| Five compactors and a maintainer, beside upserts and restores for a minute | None of 142 compactions was refused for want of a resolve. A table with `auto-compact` off was left alone |
| A heavy plan, with a `timeout` from half a second to the longest | Each was read |
| Bad batches under a new, a skipped and another writer's number. Transactions that mix new and repeated numbers, or committed files | None was taken for a repeat but by its number. As the guide says, a repeated number covers a transaction's unnamed writes |
| Ctrl-C in a source that writes elsewhere, and as a compaction, claim, creation, pin or restore returns | No id was another call's, and each one resolved |
| The wrapper of public methods | Signatures, docstrings, names, pickles, keywords and `with` blocks are as they were. The package gives no warning whose line could move |

**The changed tests of `e5b9216`.** `check.rs` still demands exactly the rows of each side, and now the updates too. `basics.rs` keeps its assertions and adds one. `plain.rs` only makes a method public.
They are as strict, but each reads one version at a time, which is why they missed the first bug.

Not attacked: writes from tables read apart, and spent sources.
