# What the unfinished work knew about bugs of `9bf93ca`

`1e6a1d0` is [one commit of features](../unfinished-features.md), with fixes mixed in. Its changes to the source of the crates and of the store were read, the larger additions by their comments alone.
Its journal, its Python package and its new tests were searched, and its findings 18 to 22 were read.

| There | Here |
|---|---|
| A snapshot lost verdicts when a later part had lapsed | [Taken](../bugs/snapshot-lost-a-verdict.md), with its test |
| Opening a table asked the lake log after a timeout | [Taken](../bugs/opening-timed-out-twice.md) |
| Finding 22, open there: replicas moved to and fro | [Fixed](../bugs/replicas-moved-to-and-fro.md) |
| Finding 18: a sweep took an engine's misdated file | D16 and D33. Its test is of files that are no longer committed |
| Finding 21: order within a backup | There are no backups. Its cause is B11 |
| Findings 19 and 20 | Of subscribers and relays' pulses, which do not exist |
| Expired changes called corrupt; an index run that lacks a part; a column's default; a rewritten import | B1, A12, A36, A13 |
| An engine's retried delete, and its files from before a restore | Both tests were run: the writes are refused |
| A compactor that is held up for long may reserve files that are gone | Left. Its commit is refused, so only work is lost, and reservations are advice |
| Azure's emulator ignores where a listing starts, and answers a range past the end | Left. Both are the emulator's, and end in an error |
| A slow disk of the store goes on leading | Left, as speed |

**Two audits never ended** (seeds 1099511644830 and 3302829906035). Both were replayed at `1e6a1d0`, and nothing hung. Faults had left 700 to 1,000 outcomes unknown, and the audit resolves those one after another, at about 0.1 s each,
within its 120 s. One was still answering when its time ran out, and the other had reached its reads. The audit now resolves them side by side, as it does the known ones, within the same 120 s.

**"One resolve failure is unexplained."** The commit has no seed, log or other word of it, so it could not be replayed, and it stays unexplained. Both the resolving of changes by key and its reservations were rewritten there.
