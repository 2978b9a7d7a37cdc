# Backups that guess nothing, and a repair's plan

An attack on [what a backup knows](../what-a-backup-knows.md) and on a repair that is killed, with the real programs.

## Found

A replica of a bucket that kept its name and its objects' dates could take over its original's backup, since a date counted as an endpoint. Now [it can take nothing away](../what-a-backup-knows.md#a-replica-or-a-proxy).

## What held

| Attack | Outcome |
|---|---|
| 17 rounds beside three writers of transactions, one of which was killed before each. The copier could write, or only read, with and without a relay | Each backup had every confirmed transaction, and each transaction whole. No past time changed, or differed from the original's. With neither a right to write nor a relay, 9 of 10 recent times were refused |
| A takeover of each of those rounds | None saved a transaction that the round had not shown |
| 150 transactions in a backup that was taken over, from six processes with a new handle for each | All were saved, once, as fast as in a plain lake |
| A repair killed at each of its first 120 syncs and run again: a gap in a table's log, a gap in the lake log, and a damaged dropped table with a subscriber, a pin and a lost part | The rows, versions, pins and dropped tables were those of a repair that was not killed. Later syncs were not tried |
| A backup after a killed repair, at 35 points | It was refused until the tables had their names again. After that an existing backup takes a round though the repair has not ended, and lacks a kept pin until the next |
| A backup of a lake of 0.3.0 that is not upgraded | It is whole, changes nothing in the lake, and can be taken over. Only this release reads it, and `--follow` stops with a refusal after one round |
| A lake of 0.3.0 that has lost the end of its own log, or of a table's | `repair` and `upgrade` mend it, and it can then be backed up |

## Changed tests

| Change | Verdict |
|---|---|
| An incremental backup may write ten times to its original, not never | The rule needs writes, but a count does not say which. `test_a_run_adds_one_segment_to_each_log_of_the_lake_and_takes_nothing` now does |
| The paused copier has 240 seeds, not 160 | Stricter: the old seeds stay, and over 120 runs must pause within a round, not over 40 |
| A maintainer that may not write no longer tells a relay | As strict, given that the call is gone. It must still name its own fault, and the lake must miss it |
| Golden and undated backups expect a refusal | As strict: each must still read as before |
| The tests of an earlier release's damaged copy, and of a fork that it had purged, are deleted | They needed another round of such a backup, or a fork that an earlier release had cleaned |
| Two expected failures that copied a floor from a backup are deleted | The manual says to run `repair`, which `test_a_repair_writes_a_lost_floor_again` covers |
| The simulation allows for a commit's date being 2 s ahead | Stricter than in 0.3.0, which allowed that for the true time of landing too |

The 25 Python cases that came or changed with these rules passed six times each on a loaded machine.
