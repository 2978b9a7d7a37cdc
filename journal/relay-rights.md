# Rights to single tables through a relay

A relay reads and writes with its own credentials. Its callers proved only that they could write one object under `lake/` within the hour, or read one within the minute.
So a narrow policy or a revocation meant little. The relay cannot ask the bucket what a caller may do, so the caller has to do something there. Only the chosen option was built.

| Option | Trouble |
|---|---|
| Shorter passes | One pass still opens every table |
| A pass at a random place under `tables/`, to prove a wildcard | A policy that denies one table is passed over |
| The caller sends a presigned request | The relay would fetch addresses that callers choose, and folders have none |
| Enclose no rows in replies | Bounds of values and columns still leak |
| **A permit and a watchword in each log's own folder, for a minute** | Requests for each pair of a caller and a log |

A minute is short enough for a store node's wrong clock to matter. So a proof holds random bytes, and one that has changed since the relay last read it is no older than that reading, by the relay's monotonic clock.
A date that is wrong then costs a second try, and the same bytes never get a second minute.

Relays prove their rights to each other as writers do. To trust the roster instead would have made the right to write it a right to every table by one more way.

The pass stays, to decide who may make a relay hold a large call. It grants no commit.

## The lake log's inbox

Its leader coordinates whole transactions with its own credentials, so a post needs permits too.

| Option | Trouble |
|---|---|
| A permit that a writer uses for many posts | Anyone who reads one post can name the same permit, unless posts are signed |
| A permit named by the transaction's id | Another transaction can be posted under that id |
| **A permit named by the hash of the post** | A put and a get for each table of each post |

## What is left

Changes of names and verdicts are posted without a permit, and the board lies in the same folder. So the right to write `lake/inbox/` is still a right to the lake log.
A permit for those was not built: a writer of an earlier release cannot be told to keep such a request, and has no other way past a relay that holds the log.
`the_right_to_write_the_lakes_inbox_is_no_right_to_its_log` is expected to fail.
