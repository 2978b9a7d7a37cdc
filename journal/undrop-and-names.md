# Undrop, stale handles, authors and merged schemas

Four complaints of a new user. A dropped table could not be brought back, though its files stayed for 62 days. After a swap of names a streaming job
went on writing to the old table in silence. History named `client 1b981815`. A new column needed a commit of its own before the rows.

## Undrop

An undrop is a transaction with a naming, like a create, and takes a version. The danger is a cleaner that has seen the drop, and pauses before it erases.

| Option | |
|---|---|
| Refuse an undrop once retention is over, by the clock | Safety would rest on two clocks |
| Have the cleaner raise the fence past the drop's retention, and refuse an undrop behind it | No new record. But if the undrop wins, the late fence shuts out uploads that are within their grace |
| **A `purge` record that names the drop's version** | The log orders the two. The version stops a cleaner that slept through an undrop and a second drop |

The record also replaced the loop in which a cleaner waited for the log to note the drop. `crates/cleanup/tests/undrop.rs` freezes each side before each of its requests.

## Stale handles

A warm append reads nothing, so its writer cannot know of a rename without a request more. The committer does know. So a change carries the name that
its handle was opened by, and is refused if the table has another. Following the name instead was rejected: the other table may have other columns, and a
named writer's sequence belongs to one table. Reads by version or time go on working, as P8 promises.

A check of the state's name alone leaves a gap: a rename's verdict may be in the lake log, and its name given to another table, while the table's own log
has the part still undecided. So a write by name waits behind a rename.

## Authors

The author and labels are in the change, and so in each commit. Keeping one for each client in the state would be smaller in the log, but history
would then need the state of that time. Summaries and write sets leave them out, so cold reads and conflict checks decode none. No request is added, and the two fields came to 46 bytes for `root@vm` writing to `shipments`.

## Merged schemas

The change carries the next definition beside its files. Racing writers give their new columns the same ids, so the loser's files may mean the wrong column.
It keeps its files only if the winner's definition equals its own, which is the usual case of many jobs that deploy one change. Otherwise it writes the rows again.
