# The fixes for lost verdicts, lost pins and DuckDB's millisecond

It sought a sound lake that [the first](../bugs/lost-verdicts-hid-commits.md) or [the second](../bugs/pin-of-a-lost-version.md) refuses, and a fault in [the third](../bugs/duckdb-and-its-own-millisecond.md). It found none that their files do not give.

**By reading.** A table has a verdict only once the lake log does, and a refresh shares only a read that began after it was asked for. That read writes nothing, takes no summary, and starts again above a floor.
A pin in force is in its table's state whatever the clocks say. So only one that was released and then swept is refused, and only if its version was dated after it. The third fix changes no path but by under a millisecond of waiting.

**Run.**
- Six processes for 70 s, three on a folder and three on the store, with clocks up to ten minutes apart and a retention of 5 s. They made about 490 transactions, slow reads, pins of tables that were then dropped, compactions and vacuums. None got an error or half a transaction.
- The catalog, `scan`, `sql` and `restore` each refuse a pin of a lost version. The console reads no rows by a pin.
- `r7-cut-ignores-lake` gives `Cut::view` the same body as before, and one of the first three seeds catches it.

**Left.** What the two fixes leave [of D28](../bugs/D28-lost-segments.md#a-log-that-goes-on-without-them) is real, and now has three tests that are expected to fail.

**Not run.** Read-only credentials.

## The check of the verdict itself, and a pin's `times`

A second review sought a sound lake that `Cut::check_verdict` or `times` refuses. None was refused.

**By reading.** A commit whose `lake` is past that of the one before it is a part, and is dated by its verdict or a microsecond after that one. Only version 0 of a `CREATE TABLE AS` is dated before its verdict, and it is never the last commit or the first left out.
A catalog, whole or abridged, has every verdict past its horizon. A version's time is the same from a log, a checkpoint and a pin.

**Run.**
- Four folders and one bucket, with six processes each for 130 s. About 900 slow transactions read while others committed across tables, restored, created, renamed, dropped, compacted and pinned. Clocks were up to two hours apart. In the folders they ran 30 or 60 times as fast, so a transaction stayed open for up to 100 minutes, and in two the lake log was trimmed meanwhile. Neither check refused anything.
- A verdict by a slow clock that was trimmed under an open transaction, with and without a stray segment in its place.
- Pins of version 0 and of a dropped table, made by the release before and read by this one, and the other way round.
- About 1,000 seeds of the simulation, changed so that readers paused for up to 25 minutes and, in most, so that every overtaken cut was checked. That made about 880 checks and 90 comparisons of a pin's time, and no false alarm. About one seed in seven failed `progress`, which does not wait out such pauses.

**Whether the simulation would notice.** It fails 10 of 90 seeds if every verdict in the catalog is taken for lost. It fails none of 150 if every forgotten one is, for it seldom gets there, and it does not call `view_of_pin`.
Those two rest on `test_a_forgotten_verdict_by_a_slow_clock_is_not_taken_for_lost` and the tests of pins. The two tests that lost their `xfail` now demand the refusal, which is stricter.

**Not shown.** The floors that excuse a stray segment are those of the shared head, which a committer in the same process may have published with older ones. A refusal would take that race, a stray segment in that very position, a transaction older than the lake log's retention and a commit dated before it. Beginning again would end it.

**Not run.** A trimmed lake log in a real bucket, which only the simulation had.
