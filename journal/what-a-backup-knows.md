# What a backup knows, and what it must be told

Three bugs came from a backup that guessed: whose it was, whether a time was over, and how a transaction would end.

## Whose it is

**Problem.** A clone that another tool had made took over its original's backup, if it had all that the backup had. A `DELETE` in the clone then reached the only backup. By their contents, a clone and a lake that has moved are the same.

**Rule.** A round records the address and the endpoints that it was copied from. Any other is refused until the user says `--moved`. One shared endpoint is enough, so a store may gain a node. Adoptions compare sites by the same function.

The endpoints alone were too strict: an independent test reached one store first through a proxy and then directly, and was refused. So the store's date on the lake's first object counts as an endpoint too. A store dates a copy anew, unless it is a replica that keeps dates, and such a replica under the same bucket's name still passes for its original.

`e8270bac` took the date out again, which ended that case, and was itself taken back. Without the date, two copiers that reach one store through different proxies or nodes refuse each other for good, though nothing has moved, and `--moved` on both would switch the guard off.
Nothing that a copier can read tells a proxy from such a replica. So the replica stays a known issue.

That replaced three identities in each round, a comparison of two stores' dates, and the rule that a lake which had moved could not go on from a floor. A backup of a live backup also records that one's sources, so it goes on from the original with no flag.
The checks of descent stay, since a lake that is rolled back keeps its address.

A round of an earlier release has no site, so its backup takes no more rounds. That removed the full check of such a backup, the search of its versions for imports, and two bugs that they had.

## Which times it can answer for

**Problem.** A backup answered for any time up to its last round. But a commit is dated before it is sent, so one that landed after the round changed the answer at the next. A reader of a lake closes its time with a record. A reader of a backup cannot, as that would end it.

| Option | Outcome |
|---|---|
| Refuse every time after a table's last record | Not built. It is sound and writes nothing, but no snapshot of a lake with one quiet table could be read at a recent time |
| Note each late commit in the round, and refuse the times that it spoils | Not built. It costs nothing as a rule, but a time that was answered would later be refused |
| Note it, and hide it from those times | Not built. The backup would differ from its original for good, and every path from a time to a version would need the list |
| **The copier closes the time in the original** | Chosen. A reader of a backup is then just a reader that may not write, and has no rule of its own |

**Cost.** A backup is no longer only a reader. A run adds a record to each quiet log, and reads the heads once more. A follower's rounds come every two seconds, which for 2,000 quiet tables would be 1,000 records a second. So it closes a time once a minute, and on average at most one table in five seconds. In that lake the last three hours of a quiet table are then refused by time, though its latest version is there.
In a folder whose clock is fast, those records date every quiet table ahead, as any read at a past time does. To skip them whenever the clock is in doubt would have done so after every restart.

The copier closes only after it has staged and checked a whole cut. Before that, its record might take the position of a segment that the original has lost, and that the backup could have put back.

## What a takeover saves

**Problem.** The black-box check once found a transaction in a backup that its original had refused. A proposal that waits behind another transaction is committed by whoever writes next, once its turn has come. In the backup that was the first writer after the takeover, which aborted the transaction ahead.

| Option | Outcome |
|---|---|
| The copier leaves a segment of aborts in each round, for the takeover to put in place | Not built. It does nothing for a backup of an earlier release |
| **A committer that knows of rounds aborts all waiting proposals in its first segment** | Chosen. An abort is always allowed, so the model already has it. After the takeover, it can cost a live transaction one more attempt |

## Where it meets other features

A closing record waits for the verdicts ahead of it, so it ends a dead writer's transaction in the original as any reader's does. It is no commit: subscribers, engines and connectors see no version, and erasure goes by commits. Dropped tables get none, since the lake log answers for them. A copier with read-only credentials uses a relay, and with no relay it warns and saves its round. Pins are read by version, and need no closed time.
Engines pick a snapshot from the catalog's list by their own rule, so for them a late commit can still change a past time in a backup.

**Tests.** `crates/ledgerline/tests/tables/backup/settled.rs`, `test_a_copy_that_has_it_all_is_refused_until_it_is_said_to_have_moved` and `test_the_same_address_in_another_store_is_another_lake`.
