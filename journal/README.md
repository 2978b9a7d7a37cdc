# The journal

One file for each design decision: the problem, the options and their figures, and what went wrong.
[docs/](../docs/) says what the system does. This says why. The *starting design*, which some entries mention, is the sketch that was
made before any code. Its rules, as corrected since, are the numbered rules of [the format](../spec/format.md#writing).

The key decisions are [one committer](one-committer.md), [relays](relays.md), [receipts](receipts.md), [thin clients](thin-clients.md), [carried files](carried-files.md),
[two-round transactions](two-round-transactions.md), [open parts](closing-parts.md), [changes by key](changes-by-key.md) and [redone statements](redone-statements.md).

Older entries use older words: a *gist* is now a summary, a *sweeper* a leader, a *driver* a coordinator, a *trace* a write set and a *parcel* a chunk.

[bugs/](bugs/README.md) has one file for each bug, [limits/](limits/README.md) one for each condition on a promise, [reviews/](reviews/README.md) what each review attacked and found, [runs/](runs/README.md) the records of benchmarks and checks, and [cost-of-the-fixes.md](cost-of-the-fixes.md) what the fixes cost in all.

## The log

- [one-committer.md](one-committer.md): three ways for a request to travel, and one pure function that answers it.
- [committer.md](committer.md): a state machine, its tactics and two routes, what a new reader found, and why the code grew.
- [removals-committing.md](removals-committing.md): 31 mechanisms switched off in turn, the eight that went, and two that had to come back.
- [inbox.md](inbox.md): 400 writers share one log with nothing but the bucket, in lanes that follow the load.
- [board.md](board.md): answers on a ring of overwritten objects, so that writers in an inbox read no log.
- [inbox-tails.md](inbox-tails.md): with no relay, the stragglers of an outage, a storm's first commits, and two ideas for transactions that lost.
- [driver.md](driver.md): why transactions collapsed with no relay, and the one writer that now drives them all.
- [two-round-transactions.md](two-round-transactions.md): transactions that read nothing first, proposals that name one part, and the collapses that a cap had hidden.
- [open-parts.md](open-parts.md): how writes take their versions ahead of undecided transactions, and what that costs transactions and readers.
- [closing-parts.md](closing-parts.md): the same by default, with parts that are closed by a message, so that a verdict implies a final place.
- [staged-rows.md](staged-rows.md): a transaction's rows go straight to its tables' relays, and its coordinator gets only their names.
- [segments-in-flight.md](segments-in-flight.md): a search of a design that is not built, and two rules that it lacked.
- [overload.md](overload.md): why 5,000 writers collapsed the lake, and the twelve changes against it.
- [bounded-memory.md](bounded-memory.md): why servers' memory grew, and thirty minutes in which it did not.
- [one-rule-for-overload.md](one-rule-for-overload.md): a budget of bytes that only an overloaded relay has, and why two designs before it were taken back.
- [reactions-to-overload.md](reactions-to-overload.md): stalled puts, a slower store, a full link and a full store.
- [relay-overload.md](relay-overload.md): a relay past its limit for minutes, frozen there, and flooded with large calls.
- [busy-relays.md](busy-relays.md): how a busy relay is told from a dead one, how it refuses calls, and the budget for leaving it.
- [sessions.md](sessions.md): calls as frames on one connection, what else a relay spent on each commit, and the tail that bursts make.
- [failover.md](failover.md): relays watch each other, tell writers, and open a silent peer's logs early.
- [hedging.md](hedging.md): which segments are worth sending twice.
- [relays.md](relays.md): how writers find, trust and leave relays, and what hedging buys.
- [carried-files.md](carried-files.md): small files in the segment that commits them, and packs for when those are too many.
- [holds.md](holds.md): skipping the floor read after a commit, without trusting a clock.
- [verdict-horizon.md](verdict-horizon.md): why the lake forgets verdicts after half a minute, and why that is safe.
- [receipts.md](receipts.md): one guard against a lost segment, at a cost that follows time, and what quiet tables and an idle lake cost.
- [ceiling.md](ceiling.md): what a commit to a quiet table costs its relay, how relays scale out, and what is left.
- [many-tables.md](many-tables.md): every request of a lake of many tables, its floor, and what limits the fleet.
- [fleet.md](fleet.md): what gives way on up to 60 machines, how relays scale out, and the loss of a zone.
- [where-the-time-goes.md](where-the-time-goes.md): `fleet` at full size, by phase and by machine, with [the full tables](runs/fleet-times.md).
- [floating-parts.md](floating-parts.md): the lake log gives parts their places, so that a write waits for no other table.
- [first-commits.md](first-commits.md): three calls for five, a bound on looks for lost segments, and a budget that outlasted a stall.
- [readers-at-full-size.md](readers-at-full-size.md): the least gets that a fresh read needs, and how pins, names, beacons and manifests were kept from filling one prefix or a relay's link.
- [bytes-for-time.md](bytes-for-time.md): how many copies of the rows a relay puts, and why one cannot have the same tail.
- [the-cost-of-a-small-append.md](the-cost-of-a-small-append.md): the writer's profile, and smaller files.
- [merging-by-spans.md](merging-by-spans.md): compaction fetches each segment and pack once for all partitions.
- [slow-relays.md](slow-relays.md): how a relay tells that its own load is not why it is slow, and stands aside.
- [cheaper-reactions.md](cheaper-reactions.md): what a late, lost or restarted relay costs its callers.
- [transactions-at-scale.md](transactions-at-scale.md): what transactions wait for on separate machines, why only stuck attempts are aborted, and why the slowest put still holds up everybody.
- [merging-floods.md](merging-floods.md): why all maintainers merge the small files of a very busy table.
- [work-that-follows-the-tables.md](work-that-follows-the-tables.md): the starts of relays and maintainers in a large lake, polls for subscribers, and how often small files are merged.
- [repair.md](repair.md): how a lake goes on after a log has lost its last segments, with its transactions whole.
- [backup.md](backup.md): moving all the logs of a copy on with one put, and what a copier costs the writers.
- [pins-of-many-tables.md](pins-of-many-tables.md): a barrier is had or refused, and a pin does without one if it must.
- [ordered.md](ordered.md): snapshots that never hold a write without an earlier one, and names that have a past.
- [outcomes.md](outcomes.md): repeats that were called conflicts, tables made in two requests, and how long `resolve` can answer.
- [name-lookups.md](name-lookups.md): labels against relays' lookups, and why the slower one stayed.
- [subscribers.md](subscribers.md): a call that the relay holds, and a place that is saved with a stage's output.
- [stopping-at-columns.md](stopping-at-columns.md): four ways to tell a subscriber of a dropped column by rows, and the error that replaced them.
- [thin-clients.md](thin-clients.md): new writers and readers that ask a relay, how each side knows the other, and a look in one round.
- [crowds-of-readers.md](crowds-of-readers.md): how a hot table's readers and subscribers are spread over the relays and the store, and why a slow relay no longer sends a crowd to the lake log.
- [hot-plans.md](hot-plans.md): why a plan of a busy table took 17 ms of its reader's processor, and takes 3.
- [relayed-reads.md](relayed-reads.md): what a read costs the reader, the relay and the store; old versions, names and verdicts through relays.
- [opening.md](opening.md): five steps that cut the requests it takes to open a table.
- [gists.md](gists.md): one overwritten object that halves the cost of a cold read of a busy table.
- [removals-reading.md](removals-reading.md): what each short cut of reading buys, the four that went, and the summary moved into the hint.
- [crowds.md](crowds.md): readers that chased the head for ever, and why one that was empty a while ago is far enough.
- [late-merges.md](late-merges.md): checking a write against a million commits that it missed, without reading them.
- [redone-statements.md](redone-statements.md): redoing a merge on what changed meanwhile, the lock for its last pass, and transactions that yield.
- [one-way-to-commit.md](one-way-to-commit.md): a write as an effect and its conditions, and one loop in place of six ways to commit.
- [keys-in-the-log.md](keys-in-the-log.md): which records list their keys, and what that costs readers.
- [features.md](features.md): how a request keeps an older writer out of a newer table, tried beside the real 0.1.0.
- [giant-commits.md](giant-commits.md): a commit of 300,000 files, and how long the table's other writers wait for it.

## Tables

- [manifest.md](manifest.md): listing ten million files, with checkpoints that write only what changed.
- [cache.md](cache.md): one cache of footers and chunks, and what it must never hide or keep.
- [everyday-calls.md](everyday-calls.md): each call and TPC-H beside the peers, queries that start early, and scans that read less.
- [first-rows.md](first-rows.md): `ORDER BY` with a `LIMIT`, `min` and `max`, by a cutoff that a live row gives.
- [joins-on-few-keys.md](joins-on-few-keys.md): a join asks the key index, and sifts any type by its hash.
- [fetching-ahead.md](fetching-ahead.md): a cold scan's depth grows, on one budget of bytes.
- [large-writes.md](large-writes.md): zstd and fewer dictionaries for loads, and why there is no new encoding.
- [many-columns.md](many-columns.md): what grew with the square of the columns, and what still does.
- [data-path.md](data-path.md): rows to Parquet and back, and the damage that Parquet's decoder does not notice.
- [row-changes.md](row-changes.md): deletes, upserts and overwrites by row id.
- [changes-by-key.md](changes-by-key.md): upserts that read nothing, and what it takes to keep every reader exact until they are resolved.
- [partial-upserts.md](partial-upserts.md): keeping the columns that an upsert leaves out, with no read while they are empty and no feature.
- [rows-of-one-key.md](rows-of-one-key.md): four fixes that kept the order of a doubled key's rows, and the refusal that replaced them.
- [values-with-no-type.md](values-with-no-type.md): new columns that hold only nulls or empty lists, and other ordinary input that was refused.
- [key-index.md](key-index.md): one row from fifty million in a few requests, by an index that names files and not versions.
- [merges.md](merges.md): inserts and merges that read no old row, a large merge on more cores, and why old rows are still dear.
- [upkeep.md](upkeep.md): why resolves took nine seconds, what scans pay beside a stream, and where a maintainer still fell behind.
- [ids-in-hindsight.md](ids-in-hindsight.md): how a resolve serves the versions before it, so that scans beside a stream read no keys.
- [pace-of-resolves.md](pace-of-resolves.md): why readers waited half a second for a resolve, what one key still reads, and why ten times the load still collapses.
- [sharded-resolves.md](sharded-resolves.md): how several maintainers resolve one table, and a map of keys on disk that compaction leaves true.
- [resolving-from-memory.md](resolving-from-memory.md): why a heavy stream is resolved without the key index, and who slows the writers when upkeep is behind.
- [keeping-up.md](keeping-up.md): what upkeep writes for each byte of changes, and why it fell behind at 3,000 a second.
- [upkeep-that-ends.md](upkeep-that-ends.md): what a short retention costs upkeep, and when streams of upserts collapse.
- [sharing-tables.md](sharing-tables.md): how maintainers divide a large lake, and find its busy tables.
- [named-keys.md](named-keys.md): a delete that missed an upsert of its key, and which stale files a reused name refuses.
- [compaction.md](compaction.md): forty compactors share a table with no coordinator.
- [soak.md](soak.md): why half an hour of merges and compaction filled sixteen cores, and now takes one.
- [import.md](import.md): remembering every imported file, and what a folder's name does not tell.
- [adopt.md](adopt.md): taking in Delta, Iceberg and Hive tables by the last 128 KiB of each file.
- [a-sources-settings.md](a-sources-settings.md): metadata that is read strictly, and a source's rules as properties that refuse writes.
- [no-proof-no-trust.md](no-proof-no-trust.md): copies of a source or a lake, listings, Spark's defaults and secret arguments, with the guesses taken out.
- [undrop.md](undrop.md): how the log puts an undrop and a purge in order, with no new record.
- [cleanup.md](cleanup.md): cleanup that costs what expired, and not what the table holds.
- [clocks.md](clocks.md): telling the time when one clock is wrong, and a fence that names the definition it obeys.
- [erasure.md](erasure.md): seven places where an erased value outlived its retention.

## Ways in

- [python.md](python.md): a package for many small processes, and for code that forks, threads and presses Ctrl-C.
- [jvm.md](jvm.md): one native method for every class loader, one transaction for a Flink checkpoint, and offsets that need no coordinator.
- [flink-refusals.md](flink-refusals.md): the plans that Flink's connector refuses in place of mending them, and the one setting that keeps their savepoints usable.
- [spark.md](spark.md): one snapshot for a query, statements that workers stage, and a sink that knows an old checkpoint.
- [spark-runs-once.md](spark-runs-once.md): overwrites that give every column, and sources that are checkpointed, in place of two guesses at Spark's plans.
- [spark-unordered-rows.md](spark-unordered-rows.md): why a batch with no order fails if it gives a key two different rows, and why other shuffles are still put back in order.
- [sql.md](sql.md): one way to change rows from SQL, numbers that are safe to store, and where TPC-H's time went.
- [whole-transactions-for-engines.md](whole-transactions-for-engines.md): how Spark and Trino see whole transactions through the catalog, and why it does not plan their scans.
- [sql-inputs.md](sql-inputs.md): frames that can be read twice, parameters that are never SQL, and one commit for each sequence.
- [merged-schemas.md](merged-schemas.md): adding columns in a write's own commit, when racing writers choose the same ids.
- [authors.md](authors.md): who made a commit and with what statement, without its values, and what that costs.
- [uuids.md](uuids.md): a type that older releases can refuse, that SQL cannot lose, and that Spark orders in its own way.
- [one-planner.md](one-planner.md): one meaning for SQL in statements, conditions and updates, and the fuzzer that holds it to DuckDB's.
- [small-core.md](small-core.md): a core that links no SQL, a sort of its own, and what the demo costs to build.
- [catalog-guesses-nothing.md](catalog-guesses-nothing.md): the refusals that replaced the catalog's guesses at keys and queries, and how it checks requirements.
- [cheap-loads.md](cheap-loads.md): bundles of carried files, mirrors with no history, and Trino's queries without notes.
- [engines-change-rows.md](engines-change-rows.md): position deletes as row ids, handles that stay at one version, skipping by buckets and nulls, and labels.
- [export.md](export.md): Iceberg metadata that needs no server, and that a pin keeps.
- [duckdb-2-and-clickhouse.md](duckdb-2-and-clickhouse.md): two logs for two DuckDBs, five ways to stop a wrong past, and where ClickHouse finds metadata.
- [readers-copies.md](readers-copies.md): a folder for readers' copies of small files, so that every vacuum finds one that lands late.
- [engine-refusals.md](engine-refusals.md): refusing Spark's defaults as it connects, though it does not name itself.
- [iceberg.md](iceberg.md): serving engines through Iceberg's REST protocol, with its metadata as a cache.
- [incremental-reads.md](incremental-reads.md): three snapshots for each load, so that an engine's stream misses no append.
- [console.md](console.md): a page about a lake that opens only the tables on screen.
- [health.md](health.md): reports in the bucket, a maintainer that cannot write one, and when a dead server stops being an alarm.
- [relay-authentication.md](relay-authentication.md): how a writer tells a relay from whatever took its port, with no TLS and no handshake.
- [views-and-replace.md](views-and-replace.md): a view as a table's log, a replace as one exact overwrite, and dbt.
- [access.md](access.md): grants in the lake log, a lease that a revocation waits out, one gate to the catalog, and keys for one table.
- [security.md](security.md): why servers open no imported file unless told to, and where secrets did leak.

## Storage

- [buckets.md](buckets.md): a folder that survives a power cut with no locks, S3's errors, and several endpoints.
- [credentials.md](credentials.md): AWS's chain of credentials, Object Lock, directory buckets and Azurite.
- [first-day-on-a-cloud.md](first-day-on-a-cloud.md): the providers' variables, buckets in other regions, OneLake and SeaweedFS.
- [checking-a-bucket.md](checking-a-bucket.md): the contract and a minute of commits, as a command for a user's own bucket.
- [store-replication.md](store-replication.md): how the store keeps put-if-absent and 404 linearizable.
- [cluster-up.md](cluster-up.md): what one command starts, and what it remembers.
- [store-disks.md](store-disks.md): the store's two engines, corruption, and full disks.
- [store-ballast.md](store-ballast.md): how deletes find room on a disk that another program has filled.
- [store-speed.md](store-speed.md): a pause that was not in the store, reads with one witness, and shedding.
- [store-falter.md](store-falter.md): a virtual disk that takes 280 MB a second of new bytes, and long uploads that give way.
- [store-requests.md](store-requests.md): packets and wake-ups, clients that know the leader, and what did not help.
- [store-starved.md](store-starved.md): a starved node hands over its shards, and clients avoid it.
- [store-write-once.md](store-write-once.md): the disk was the limit of `tenfold`, so large entries are written once.
- [store-bytes.md](store-bytes.md): every byte that `tenfold` writes, and how half of them were spared.
- [store-old-disk.md](store-old-disk.md): a node that returns with an old copy of its disk, which Raft does not allow for.
- [store-identity.md](store-identity.md): how nodes tell their own store from another on the same addresses.

## Evidence

- [steady-tests.md](steady-tests.md): tests that failed by chance, and the three phases that keep them apart.
- [crates-and-references.md](crates-and-references.md): crates for backup, repair and the maintainer, and one list of what a log refers to.
- [quick-tests.md](quick-tests.md): where the tests' half hour went, and running their stages side by side.
- [model.md](model.md): the rules that an exhaustive search showed to be wrong, or needless.
- [simulation.md](simulation.md): the shipped code under seeded faults, and what that found.
- [fuzzing.md](fuzzing.md): damaging objects behind their checksums.
- [bad-input.md](bad-input.md): a newcomer's mistakes, which no check of the log would make, and what they found.
- [ordinary-input.md](ordinary-input.md): files and values as people have them, and which of their forms are read or refused.
- [black-box-check.md](black-box-check.md): checking the promises from outside, while cleanup destroys the evidence.
- [meddling.md](meddling.md): wrong clocks, repeated requests, passing refusals and impostors, from a proxy that knows no protocol.
- [benchmark.md](benchmark.md): a runner that neither measures itself nor flatters the system.
- [whole-call.md](whole-call.md): timing the whole call, expiry during a run of one minute, and an audit of 100 million changing rows.
- [unfinished-features.md](unfinished-features.md): six features that were built, what was wrong with each, and where they lie.

## Designs that ended bugs

- [expiring-on-proof.md](expiring-on-proof.md): the clocks' tolerance in every expiry, a folder with no witness, and reports that say only what is known.
- [what-a-backup-knows.md](what-a-backup-knows.md): whose backup it is, which times it can answer for, and what a takeover saves.
- [repair-plan.md](repair-plan.md): a repair that stores its plan first, and counts what it cannot read as lost.
- [backup-safety.md](backup-safety.md): making backups safe from clones, pauses and damage.
- [connect-worker-fields.md](connect-worker-fields.md): why Kafka Connect's sink reads the worker's private fields.
- [flink-updates.md](flink-updates.md): telling Flink's updates from deletes and inserts.
- [first-release.md](first-release.md): having 0.1.0 refuse what it would harm.
- [upgrade.md](upgrade.md): one upgrade of the whole lake, in place of running beside older releases.
- [rechecks-and-gaps.md](rechecks-and-gaps.md): noticing a lost segment, and closing the gap.
- [places.md](places.md): one home for a subscriber's place.
- [premises.md](premises.md): premises: writes by a definition that is out of date.
- [one-snapshot.md](one-snapshot.md): a statement reads its sources once, and stays ahead of later writes if they change.
- [one-place.md](one-place.md): a transaction that yields or goes by a count has one place in the order.
- [reads-in-turn.md](reads-in-turn.md): a transaction that reads tables in turn.
- [opening-beside-a-claim.md](opening-beside-a-claim.md): why a first commit always missed the next segment, and a look that does not wait for it.
- [relay-rights.md](relay-rights.md): rights to single tables through a relay, by one signed request in place of five proofs.
- [connects-consumer-group.md](connects-consumer-group.md): what Connect keeps in its consumer group, and what in its tables.
- [connects-start.md](connects-start.md): why Connect's start is a setting, and what a task does when its group is gone.
- [connect-and-debezium.md](connect-and-debezium.md): how Connect follows a database's changes, and what a real Debezium showed.
- [spark-extension.md](spark-extension.md): an extension for Spark.
- [all-that-a-write-has-read.md](all-that-a-write-has-read.md): a statement's tables, views and names are all conditions of its commit.
- [rows-that-know-their-version.md](rows-that-know-their-version.md): checking a write of a table's own rows against the version that they came from.
- [binding-views.md](binding-views.md): holding a view to what its names meant.
- [stopped-jobs.md](stopped-jobs.md): what a restore does to the places of jobs.
- [spark-driver-reads.md](spark-driver-reads.md): what has reached Spark's driver counts as read.
- [connect-follows-its-source.md](connect-follows-its-source.md): how Connect's sink knows that a table still follows its source.
- [rows-from-an-older-load.md](rows-from-an-older-load.md): which version an engine's write is judged by, and how often everyday jobs land.
- [grants-that-never-return.md](grants-that-never-return.md): keeping a revoked grant out of force through repairs, pauses and copies.
- [decoding-within-a-budget.md](decoding-within-a-budget.md): how a server decodes what a user uploads.
- [indexed-queue.md](indexed-queue.md): a backlog that makes no commit dearer.
