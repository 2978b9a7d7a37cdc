# Cleanup that costs what expired

[spec/cleanup.md](../spec/cleanup.md) has the algorithm (`cabe6df`). This is how it came to differ from the first sketch.
The options that lost were ruled out by counting, and were not built.

## Orphans without reading the table

An orphan is a listed file that no commit added. Names sort by time, so listing only the new ones is easy. Knowing which
of them were committed is the hard half.

| Option | Cost on a table with 300 commits a second |
|---|---|
| Compare with every retained version | the manifest, and a month of log |
| Replay the log from the files' stamps | six hours of grace is 6.5 million commits, on every run |
| The same, but only once in each grace period | each commit is read twice, and orphans stay twice as long |
| **Ask the state** | nothing |

The state already remembered committed names, as a bitmap for each writer, in order to refuse a file that is added twice.
It forgot them at the fence, which is the very moment when cleanup needs them. Now it forgets them at `swept`.

The list of restores had the same flaw, and there it would have lost data. A rival's higher fence made the state forget a restore
that a slower cleaner still had to respect.

## Metadata without reading it

The sketch read every retired root to learn its pieces, and had a second mechanism for the pieces of checkpoints that lost
their race. Both give way to one rule: names are made to rise along the chain of checkpoints, so whatever is older than the
retained root, and not named by it or by a pin, is garbage. A listing from the beginning finds just that. It needs no record
of progress, so a cleaner that dies and a listing that lags are the same case, and the next run mends both.

The price is that an orphaned piece or set waits until retention passes it. They are small beside the data.

Counted in a test, a run that expires three files makes 79 gets on a table of 300 files, and 79 on one of 30,000. It makes 7 listings
and 22, because a folder of more than a page takes one for each of its 16 shards.

## What went wrong

- **A pin could lose its pieces.** On a quiet table, a pin built on an old checkpoint could arrive after cleanup had retired that
  checkpoint, with its version still retained. Review found it and the model confirmed it. Having the pinner check afterwards leaves a
  broken pin if it dies in between, and a pin that cannot be read stops all cleanup. So the fence names its checkpoint, and the log refuses the pin.
- **A pin released during a round** was neither in force nor the round's to sweep, so its snapshot was trimmed, and every later round
  would have failed. Review found this too.
- **A foreign file could be committed twice**, and removing one copy would have deleted the other's rows. One fix had cleanup read the whole
  manifest whenever such a file expired, which made a routine run cost the table. It lost to having the log remember foreign names and
  refuse the second commit (`0875558`), at the price of an entry in every root for each such file in the grace period.
- **History went empty** on a table that was quiet for longer than its retention, because the last commit's segment was trimmed.
  Leaving that segment's stretch of log would let cleanup's own records pile up for ever. The manifest now carries a digest of its commit.
- **A committer spun** on an abort that the lake had forgotten, and sent it again with no pause. On a paused clock that is a hang, which
  is how the random test showed it.
- **A cleaner that woke from a freeze** found its own record shut out by a rival's fence, and reported an outage. It now sends the record again.

## Do the tests bite?

`crates/cleanup/tests/cleanup/frozen.rs` freezes a writer, and then a cleaner, before each of its requests in turn. It also races six processes that
freeze at random, on 24 seeds. Seeds 100 to 699 passed too.

Eleven safeguards were then switched off, one at a time: sparing restores, sparing pins, cancelling a removal when its file is revived,
sparing live files when a pin is released, sparing a pin's pieces, sparing a pin released mid-round, reading again after the fence, the floor,
the check of a pin's base, noting verdicts before the lake log is trimmed, and leaving held positions. Tests failed for each. The last three were caught only
by their scripted cases, and not by the random ones.
