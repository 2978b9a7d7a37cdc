# One true outcome for every call

**Problem.** Outside checks found four ways in which a caller was told something false, and reading found a fifth. The log was right each time.
The faults lay in code beside the commit path, which had its own copy of a rule or none.

| What happened | Cause |
|---|---|
| An engine's commit with over 2,048 keys, sent twice, got a 409. Spark then deleted the committed file | The writer compared keys before anyone asked whether the files were committed |
| `resolve` said "saved" of a `CREATE TABLE AS` or an import whose rows were not | They were two requests, and the id could be the first's |
| `resolve` raised `CommitUnknownError` for good | It had no other word for "too late", and no way to find a rename |
| `claim_writer` raised `UnavailableError` and took effect | Records that take no version were never withdrawn |
| A release that lacked a writer feature could claim, pin and checkpoint | Only changes of rows were checked |

## Repeats

`check_write` now judges a write by the table's state, for the committer and for a writer that catches up. That alone was not enough, as I found by reading on.
A repeated transaction is known only in the tables where it adds files, and conflicts with itself in the others. So a conflict over several tables reads their heads before it is reported.
And the catalog refuses a second copy in many ways that never reach the log: its schema is out of date, its parent is no longer cached, its table has been renamed.

| For the catalog | Verdict |
|---|---|
| Ask whether the commit's files are committed | It has to read the manifests first, and a delete adds no file |
| Make the request's id from the snapshot's, so that R3 answers | A `behind` refusal needs a new id, and failures ahead of the log remain |
| **Note the snapshot's id as a file's name is noted, and look for it after any failure** | Chosen. One optional field, and no request unless a commit fails |

My first version found the table by its UUID or its name. The test that repeats every kind of request got a 404 after a rename, for a request with no UUID.
The path of the manifest list names the table, and every snapshot has one.

## A table with its first rows

Files in version 0 would be the plainest cure. But Iceberg's snapshot ids are versions, with 0 for none, and the changes *after* version 0 would miss those rows.
So one record makes two versions, and no reader learns anything new. The table with no name went, along with the code that dropped it and cleanup's search for it.
The price is that one request can be two commits. The simulation's check for half a transaction took a read of version 0 for one, and now knows better.

## How long `resolve` can answer

A state forgets an outcome at the fence, after 6 hours, or 10 minutes in the lake log. `resolve` then replayed history, up to the head if the commit was not there.
It now bisects the checkpoints for the last that had not forgotten, and reads only up to the next: under 300 gets among 2,000 commits, the opening of the log included.

Claims, renames, pins and namespaces are in no history. I first meant to search the segments for them, but the lake log is trimmed after 10 minutes and a quiet table's at its next vacuum.
So the state keeps those outcomes 7 days longer: one entry for each client whose last request was of that kind. Past either horizon the error is `IndeterminateError`.
`ExpiredError` would have meant "write it again", and a kind of `CommitUnknownError` would keep a loop of retries going for ever.

A state remembers only a client's last request. My first `claim_writer` freed its client id and then reported an unknown outcome if the read after it failed,
so the next commit would have erased the answer. The id is now freed after that read.

## Which calls could fail and take effect

| Call | Now |
|---|---|
| `claim_writer`, naming a pin, editing a namespace | Withdrawn like a commit, or else `CommitUnknownError` |
| `import` into a new table, `create --from`, `CREATE TABLE AS` | One request |
| `unpin` | `IndeterminateError`. Freeing the name first would make it one step, but a pin's label relies on the name going last |
| A SQL script whose second write times out | `IndeterminateError` |
| `compact`, `vacuum`, `maintain` | Unchanged: their steps change no row, and may be repeated |

## Writer features

Every record, sweep, gist and background checkpoint follows from claiming a position, so the committer checks there. I first also checked in the sender, since a request that a relay
has turned down cannot be withdrawn by a release that may not write. That missed transactions, and any writer whose definition was old. It is also needless:
no committer accepts such a request, so reading the head settles it.
