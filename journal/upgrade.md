# One upgrade of the whole lake

Eighteen known bugs needed an older release beside this one. Each had had [a remedy of its own](first-release.md): a special frame, a checkpoint after it, a feature taken up for another reason, a request made malformed on purpose.
Each remedy left a narrower bug, since the older programs cannot be changed. Now the two never write to one lake. [The specification](../spec/upgrade.md) has the steps.

## Shutting older releases out

| Option | |
|---|---|
| A feature in every table | The lake log has none, 0.1.0 purges what it cannot decode without looking at features, and every table would gain a version that subscribers see |
| A bookmark in a later frame | It is overwritten, and 0.3.0 takes one that it cannot decode for absent |
| Every frame in version 2 | It was the first plan. A new catalog on an old lake would then break the old catalogs, which share its cache |
| **Segments, roots, floors and messages in version 2** | Every reader and writer must pass a log's last segment, and all three releases call a later version unsupported and not damaged. Put-if-absent stops warm writers |

## A purge that was decided before

A cleaner of 0.1.0 or 0.2.0 can decide on a purge, pause, and go on with no record in the log. It does read the floors, so one floor of version 2 stops it.

| Option | |
|---|---|
| Such a floor in every log | A log that had no floor then costs each cold reader one more get |
| The same, with a flag in the state that says to skip it | A backup and a repair number floors anew, so the flag could hide a real one |
| **Only in logs that are dropped, damaged, were brought back or have subscribers** | Those are the ones that an older release may purge, or take for damaged. One with no floor yet pays that get until its first trim |

## Refusing to write before it

| Option | |
|---|---|
| Reading a marker before the first write | One more request for every cold commit |
| A rule in the committer alone | A post, a roster or a root of version 2 would still reach the bucket and disturb older processes |
| **The handle notes the format of each head that it reads** | Whoever writes has read a head. Only a handle that has seen the first format asks for `lake/upgrade`, so one that was open before the upgrade goes on afterwards |

The first test of this found that a refused pin had left its snapshots behind, and that a process which lacked a feature of the lake placed parts that it could not abort. Both now check first.

## Old state

| | |
|---|---|
| A place in an output that 0.2.0 never claimed, or dropped with no copy | Mended: the upgrade makes the claim and the copy |
| An output of 0.1.0 that could hold no offset | Ended: every table has the old features |
| A long file that 0.2.0 adopted, with a checksum only of its end | Not mended. No record changes a live file's seal, and a checksum taken now would vouch for any damage so far |
| Two stores that earlier releases founded on the same addresses | Not mended. That is the store's state, and no lake's |
| A segment that unpacks to over 1 GiB and 512 times its length | Not mended. The limit is what keeps a small object from filling memory, and anybody who can write can call a frame old |
| A pin that 0.1.0 had half released | Not mended, since its files may be gone. Finish the unpin |

## How it meets the rest

- **Open handles** of this release write again once the upgrade has ended. **Transactions** that an older release left undecided are aborted by the record behind them.
- **No version is added,** so subscribers, pins, connectors' checkpoints and the catalog's snapshots see nothing.
- **A drop** before the upgrade can be undone if it could before, and any drop after it can.
- **A backup** is upgraded only by taking it over. **Repair** writes the second format, so it runs on an older lake only once an upgrade has found the lake log damaged.
- **A read that must write,** to close a time, is refused as it is for a read-only caller with no relay. DuckDB's loads through the catalog are such reads. None can be let through: a load does not say whether it is the only table of a transaction, and an older writer could still date a transaction before it, so that DuckDB saw half of that.
- **Relays and maintainers** do not start before it. The upgrade commits by itself, so it needs no relay.
- **An empty place** has no format until its first table is created or it is upgraded.

## Tests

`crates/ledgerline/tests/tables/upgrade.rs` runs in simulated time, beside a stand-in for an older release: this code behind a bucket that moves the frames' versions by one. It kills the upgrade at each write, and pauses an older vacuum and an older transaction at each of theirs.
`scripts/check-releases` runs the real builds of `41b104c`, `7a2b1bb6` and `e26faa0a`.

| With each real build | Result |
|---|---|
| A stream that commits directly, by the inbox or through its own release's relay, beside its maintainer, while the lake is upgraded | All nine runs passed. The stream stopped, and the table had exactly the rows that were saved or resolved as saved |
| Reads, writes, `unpin`, `vacuum`, `maintain`, `repair` and `backup`, on an upgraded lake and on a new one | All were refused, and changed no table. The old backups of the two releases that have any read whole, and refused another round |
| A vacuum that is paused at each of its writes | All three passed, in 166 to 212 s each on a loaded machine |

[A review](reviews/upgrade.md) paused more commands, raced a saturated relay, and damaged old lakes.

No upgrade of 100,000 tables has been timed. It takes 128 tables at a time, and holds only their ids and names.
