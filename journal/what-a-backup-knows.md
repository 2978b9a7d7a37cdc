# What a backup knows, and what it must be told

Three bugs came from a backup that guessed: whose it was, whether a time was over, and how a transaction would end.

## Whose it is

**Problem.** A clone that another tool had made took over its original's backup, if it had all that the backup had. A `DELETE` in the clone then reached the only backup. By their contents, a clone and a lake that has moved are the same.

**Rule.** A round records the address and the endpoints that it was copied from. Any other is refused until the user says `--moved`. One shared endpoint is enough, so a store may gain a node. Adoptions compare sites by the same function.

That replaced three identities in each round, a comparison of two stores' dates, and the rule that a lake which had moved could not go on from a floor. A backup of a live backup also records that one's sources, so it goes on from the original with no flag.
The checks of descent stay, since a lake that is rolled back keeps its address.

A round of an earlier release has no site, so its backup takes no more rounds. That removed the full check of such a backup, the search of its versions for imports, and two bugs that they had.

## A replica or a proxy

**Problem.** The endpoints alone were too strict: copiers that reach one store through different proxies refused each other. So the store's date on the lake's first object counted as one more endpoint. But a replica may keep its bucket's name and its dates, and a `DELETE` there then reached the original's only backup.

**No rule at the new endpoint can tell them apart.** Take a replica that was made after the last round, and a proxy that came into use then. Until the old endpoint is used again, the new copier gets the same answer to every request in both cases, from the lake and from the backup.
The two differ in one thing: a write through a proxy shows at the old endpoint, and a write to a replica does not. Only a process at the old endpoint can see that.

| Option | Outcome |
|---|---|
| Refuse every new endpoint (`e8270bac`) | Taken back. Two copiers refused each other for good, and `--moved` on both would switch the guard off |
| Each round leaves a random token in the lake, which the next copier must find | Not built. A replica that has caught up has the token, and one that lags is refused already |
| The new copier writes, and reads that back through the old endpoint | Not built. It would send its credentials to an address that the backup names, and the old proxy may be gone or out of its reach |
| A header by which a store marks replicas | Not built. A copy of the disks has none, so it is one more guess |
| Let any copier go on, and keep the last known round beside its rounds | Not built. It needs a second way to read a backup, and an erased value would stay for as long as nobody confirmed the proxy |
| **A guest only adds, until a known copier has seen its write** | Chosen |

Each copier leaves its endpoints in the lake, and a known one takes up all that it finds there. Owners do so too, so two copiers that have met once need no introduction at a new backup. The date now only refuses: where it differs, the store is another.
A guest may add because one proxy often just replaces another, and because nothing is lost by that. The refusal is `Unavailable`, so that a follower waits for its introduction.

**Wrong guess.** To let a guest close its time seemed harmless. But that record would be the replica's alone, and the original could never go on from it, even if nobody else had written to the replica.

**Cost.** A round makes one or two more reads, and a copier one write in its life. If the old endpoint is gone for good, the first delete or expiry needs `--moved`. A replica with appends of its own still ends the backup for its original, which is told so.
A guest never replaces a staged segment, so it cannot spoil the original's round. At first the original's copier could still replace a replica's, just as that saved its round.
The guess was that the replica's check would copy them again. A test of that race showed otherwise: the table was corrupt in the backup for good, and both copiers failed from then on.
So guests now stage under keys of their own, and a step says which it means. Put-if-absent for every copier was no way out, since what a replica had staged for a refused round would shut out the original.

**Tests.** `storage/test_backup_replicas.py` has a real replica in a second store.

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

**Tests.** `crates/ledgerline/tests/tables/backup/settled.rs`, `test_a_copy_that_has_it_all_is_refused_until_it_is_said_to_have_moved` and `test_the_same_address_in_another_store_is_another_lake`.

## Engines that pick a snapshot by time

**Problem.** An engine looks its time up in the table's log of snapshots, and tells the catalog nothing. A backup's last version stood there for every later time, so PyIceberg and DuckDB were given rows for a time that the next round would answer otherwise.

| Option | Outcome |
|---|---|
| Log a signpost after the time to which the backup is closed | Not built. That time moves while the version stays, so no stored or shared answer could be reused, and the table's last update would have to move with it for Java to accept the log |
| **Log only the signpost** | Chosen. The error says to put the time in the name, which is answered for every closed time |

DuckDB 1.5 looks up its present in the same log, so there it is shown only twins, which `AT` misses. A table at version 0 gets the signpost too. An export of a backup keeps its log, as it never changes.

**Cost.** An engine's own time travel in a backup is refused even for a closed time after the last commit, and Spark's table `history` does not give the version there. A load in a backup makes one more read, to notice a takeover.

**Tests.** `engines/test_iceberg_backups.py`.
