# Users with no key to the bucket

Each analyst needed a key to the whole lake, and the catalog had two tokens for all of it. Other catalogs keep users and grants in a database, and we have none.
[The manual](../docs/access.md) says what was built, and [the specification](../spec/catalog.md#users) has the rules.

## Where grants live

| Option | Why, or why not |
|---|---|
| In each table's log | A namespace has no log, a listing would read every table's, and a restore would have to step round them |
| In a log of their own | It would keep all history and cost other processes nothing. But a lost last segment looks like the end, and here that revives a grant. So it would need receipts, backups and repair again |
| As the rows of a table | It has all three, but any restore revives a grant, and no drop can end one in the same verdict |
| **In the lake log's state** | Chosen. A drop ends its table's grants in the same verdict. Every root of that log has them, and it is trimmed after ten minutes, so the state also keeps the last 1,024 changes |

A grant whose outcome is unknown may land after a later revocation. So it names the position that it saw, and is refused if anything was revoked since. Grants do not refuse each other.

A backup lags, and a repair may lose a segment. Either can lack a revocation, and nobody can tell. One rule covers both: grants hold at one *site*, which a repair clears and a copy does not have.
The address alone was the first idea, but a backup that is copied back has the original's. The store's date on the lake's marker tells those apart.

The second format is not released, so the record is a new word in it, behind the reader feature `grants`. The build from just before was run on such a lake.
It refused to list, create, vacuum, repair or back up, and called the segment corrupt. It could still commit to one table, which drops nothing.

## Judging a load without a look

A warm load is one look at its table's head. To read the lake log first would double that.

| Option | Cost |
|---|---|
| Look, and then load | One more look for each load, which is 30 ms or more on the `s3` profile |
| Look beside the load | The slower of two looks, twice the requests, and work for callers who are then refused. Not built |
| A cache that may be a second old | Nothing, but a revocation returns before it binds |
| **A lease of 500 ms, which a revocation waits out** | Chosen. Five looks a second for each busy server, however many loads. It rests on the rate of two clocks, with a tenth to spare, and not on their times |

The lease may allow, but only a fresh head refuses. I took that to mean that no grant need wait. But a reader who is granted `write` is not refused: it is lent keys that only read. So those grants wait too, and the lease was halved from a second.
The renewals first shared the log's one refresh, and a listing then waited behind them: 99 ms against 69 ms in a debug build. They now use a look of their own.

[The manual](../docs/access.md#what-it-costs) has the figures. A user's first load of a table borrows its keys beside the look, so it is hardly slower than a warm one. With their own look, the renewals no longer slow a listing.

## One way in

The router has no state. A handler gets a `Gate`, and from that the catalog only by naming a right, so a route that forgets does not compile. The exceptions are named for what they are: `for_anyone` and `to_commit`.
A check by name in a middleware was not enough, since a name can pass to another table between the check and the work, and since requests name tables in other ways:

- A frozen handle's token has an id.
- `CREATE TABLE AS` ends with the id of a staged table, which could be another user's.
- A failed commit is looked for in the table whose folder has its snapshot. If it is there, that table's metadata was the answer, and otherwise a record was written to its log.
- A create that names an existing table and a stream's saved batch is answered as a repeat. My first version then granted `manage` on that table to its "creator". I found that by reading, and a test showed it.

So each id is judged where it is used, and once more as metadata leaves.

## Tokens

`jsonwebtoken` checks the issuer's, with AWS-LC, which TLS already links. At first it had a provider of our own, of 60 lines, because its feature for AWS-LC rebuilds nearly every dependency once. That was a poor reason to keep code that checks signatures, so the feature replaced it.
The library would take a shared secret from the issuer's published keys, which ours never did, so those keys are passed over.

The signing key is not in the bucket, where a read-only key could forge a writer's token. Nor does it follow from the shared token, which any user could then guess at offline.

Trino sends its exchange of tokens to the one server that it is given, which must be the catalog. So it cannot also get its own token from the issuer. Passing that request on would have made an open route. `ledgerline token` serves instead, and also lets a newcomer try users with no issuer.

## Lent keys

The design had writers put under `foreign/v*`. A `*` also matches slashes, an older lake may list a file of any name there, and one writer could change another's upload before its commit.
So each user has a folder within its load's, which no older file can be in. The shared answer is rendered once, and the folder is spliced into its text.

A policy has 2,048 characters, so it cannot name an imported table's files. Their folder may hold another table's. Imports past about ten are refused, unless they were adopted.
I first lent an adopted table's whole folder, as its own. The attack then read a `_private/` that adoption had passed over, and another table's import in a subfolder. The policy now has the shape of the files' folders, and denies what lies deeper.

What the real clients taught:

- **DuckDB 1.5** ignores the prefix of a lone credential, and uses it only under the table's location. It then went for Amazon's host with no key. It is given a second.
- **Trino** lists a new table's location, and renews keys with only the settings that came beside them. So a staged table may be listed, and the handle's token goes with the keys.
- **Ceph 16** does not backtrack in a pattern: `*-deletes.parquet` never matches a name that has a dash. The pattern now has a `*` for each part of a UUID.

## Beside the other features

| Feature | How they meet | Test |
|---|---|---|
| Open handles, changes of columns | Each request through a handle is judged again. A change of columns needs `manage` | `test_a_handles_token_serves_one_table_of_one_lake_for_a_while`, `test_each_right_allows_its_own_and_no_more` |
| Transactions, redone statements | Each table needs `write`, or none is changed. `GRANT` is refused within one. Engines' statements are never redone | `test_no_route_gives_or_changes_what_is_not_granted`, `test_a_bad_statement_changes_no_grant` |
| Keys | Nothing changes. The engines' tests write to a table with a key | `test_duckdb_with_no_key` |
| Carried files, compaction | No lent key reads a segment or a pack, and bundles lie within reach | `test_lent_keys_reach_one_tables_files_and_change_none`, `test_pyiceberg_with_no_key` |
| Vacuum, erasure, pins | Grants outlast the lake log's trim. A pin is judged by today's. Users' uploads are swept as any in a load's folder | `racing_administrators_lose_no_change_and_grants_outlast_the_logs_trim`, `test_todays_grants_judge_every_version_under_every_name` |
| Subscribers | They need the bucket's keys, so no grant binds them | |
| Drop, undrop, restore | A drop ends a table's grants, and nothing brings one back | `a_grant_follows_its_table_and_no_restore_or_undrop_revives_one` |
| Backup, repair | The grants are there, and suspended | `test_a_backup_serves_no_user_until_its_grants_are_confirmed`, `a_repair_that_loses_a_revocation_suspends_all_grants` |
| Adopted files | Keys read the folders of its files, and write nothing there | `test_keys_reach_an_adopted_tables_own_files_and_no_neighbour` |
| Views | They are granted as tables are, and run as their reader | `test_a_view_gives_no_right_on_its_tables_and_names_no_owner`, `test_trino_with_no_key` |
| The three connectors, read-only callers | They use the bucket's keys, and only replay the record | |
| No relay | The tests have none, and the benchmark has one | |

I took it that no rule of commits had changed. But a namespace's edit compares values, where a grant is refused by the position of the last revocation, and ends in a drop's verdict. So [the simulation now has grants](runs/checks.md#the-model-the-simulation-and-the-mutants), and the model still has none. `test_no_fault_lets_a_load_outlast_a_revocation_or_miss_a_grant` checks the lease from outside, while catalogs and nodes are killed and frozen.

## After the attack

[It](reviews/grants.md) found five things. The keys of an adopted table were narrowed, as above. A view is now lent no keys, and a change is logged before it begins as well as after.
Uploads with odd names are a known issue: a policy cannot name control characters. A grant on a namespace that does not exist is kept, since that is how somebody is allowed to create it. Each fix has a test, and was [tried again](reviews/grants.md#the-fixes-tried-again) briefly.

## Left

- No test has run on Amazon. The policy follows its documented rules, such as that only a key which may list is told of a missing object.
- Google's and Azure's own ways of lending are not built.
- `manage` does not let a user grant, since the protocol has no such call.
