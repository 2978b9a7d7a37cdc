# Dates that are ahead, restarts, and the checks of time

This reviews `93d0489`, `1d2d158`, `9e24e8d`, `ac510a3`, `5e3e840` and `f7b12a4`.

**One date ten minutes ahead,** read by a process that then wrote other tables. It spread to those, and to all that a catalog wrote after reading it.

- *Held:* latest reads, snapshots of quiet tables, pins, vacuums, and PyIceberg's reads and appends. A read at the present was refused, with the reason, for just the tables that the date had reached.
- *Found:* [DuckDB gave old rows, and Spark could not write](../bugs/engines-and-dates-ahead.md). [Snapshots of busy tables were refused](../bugs/snapshot-waited-for-a-wrong-date.md).
- *Left:* a read at a time over a minute ago goes by the dates, in every table that the date has reached.

**Restarts.** *Found:* [some vacuums never did anything](../bugs/vacuum-after-every-restart.md), and a night with the machine off [vouched for a wrong clock](../bugs/D36-fast-clock-in-a-folder.md).

**Open bugs.** [D14](../bugs/D14-lifetimes-end-early.md) had a fix left, which is now built. The arguments for what remains of D36, A6 and B11 stand.

| Changed check | Verdict |
|---|---|
| `kept.rs` and `order.rs` in `93d0489` | Stricter. But a pause was excused whenever its note was missing, which was D14. That excuse is gone |
| The audit resolves side by side | The same outcomes are checked. Each may now take the whole limit, which all had shared |
| The model's clocks half an hour apart | Stricter: R9's old limit now matters to it |
| `erased::abandoned` | Only adds a demand. It does not see a set that was deleted and then written again |
| `mutants/run` | Stricter: no fuzz, and no catch that the sound code or a busy machine shares |
| Two mutants removed in `1d2d158` | Weaker. Both are back, and are caught within 3,500 of the new seeds in which the store is behind |

The mutant of pauses was no longer caught once notes covered for the store's date, so it now removes both. The simulation had no mutant of the bookmark, since it never lost a segment. It now loses one at its end.

**Runs.** All 31 searches of the model passed at `a291b7b`, with 113,465,100 states, and every removal in its short test. Just before that commit 4,500 new plain seeds passed, and 2,000 with the store behind.
