# Keeping older writers out of newer tables

A definition could list features, and 0.1.0 refuses to commit to a table that has one it does not know. But a warm 0.1.0 writer does not read the definition again,
and through a newer relay it is not the committer. So nothing kept it out of a table that had taken up something new.

## The rule

A request names the features that its writer knows, and the committer refuses it if the table needs more ([the format](../spec/format.md#features)).
Every record that this leaves in the log is one that 0.1.0 can replay.

| Option | Why not |
|---|---|
| One format version in each request | A table would take up everything at once, and shut 0.1.0 out for what it does not use |
| Pass the writer's list on as it came | A relay of a release between the two drops the fields that it does not know, and would still vouch for them |
| **Decode the list into the features that this process knows** | Chosen. What is passed on names only what every process on the way knew |

A coordinator gives a transaction's parts the features of the writer, and not its own. Otherwise a new relay would let an old writer's transaction through.

Only UUID columns need a feature so far. [Upserts that keep columns](partial-upserts.md) found a way round one.

## Beside the real 0.1.0

The released package of `41b104c` and this build shared one lake on our store: with no relay, with a new one, and with an old one. One run each.

| Trial | Result, in all three unless it says otherwise |
|---|---|
| Two old and two new processes race appends, upserts, transactions and pins, on a table that each build made | All 300 writes were saved. Both builds then compacted, cleaned, verified and counted the same rows, in the pins too |
| A new upsert leaves out a filled column | It kept its value, through the old relay too |
| 0.1.0 reads, appends to or cleans a table with a UUID column | `UnsupportedError`, which names the feature and says to upgrade |
| A warm 0.1.0 handle commits staged rows after the table has gained a UUID column | Refused, and nothing was saved |
| A request for such a table can only go through the old relay | Nothing was saved, but the caller got `CommitUnknownError`. So relays are upgraded first |
