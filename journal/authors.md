# Who made a commit

**The problem.** History said what kind of write a commit was, but not whose it was, or what it had asked for. A statement's text holds values, and those must leave the bucket when their rows do.

## Values stay out

A statement is recorded from its tokens. Words, parameters' names and symbols are kept, and every other token becomes `?`. Printing the parsed statement with its literals replaced was not built: it would leak any literal that the visitor does not reach.
The tests of erasure delete by a condition that names the secret, and then search every byte of the bucket, so they cover this too.

## What it costs

Every commit has an author, so that is one text, `user@host`, under a short key. The statement and the labels are a second field, which a plain write lacks. A summary of the log stores each distinct author once.
Registering an author once for each process would save these bytes, but would need state in every table, and a feature. It was not built.

`cargo run --release -p ledgerline-format --example author_cost` encodes and decodes a change with one file and no bounds, each from another host. These are the best of 15 tries, on a busy machine.

| For each commit | Bytes alone | Bytes among 100, packed | To encode and decode among 100 |
|---|--:|--:|--:|
| Neither | 123 | 17 | 1.29 µs |
| An author | 149 | 24 | 1.56 µs |
| And one label | 178 | 25 | 1.92 µs |

A real commit also has its bounds and carries kilobytes of rows. No request is added. A relay's ceiling was not measured with and without authors.

No rule reads these fields, so they need no feature. An older relay drops them, and so does a summary that an older process writes. History may then show none.
