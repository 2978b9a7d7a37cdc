# Opening a table while its relay has a segment under way

**Problem.** First calls make the p99 of `storm` and `corvid`. On a quiet machine, `storm`'s took 103 ms at the median, where a warm append took 49 and two gets need about 30.
A relay told a table's name and definition only from a confirmed head, so on a busy table it waited for the segment under way. It answered just as that was confirmed, which is also when the next is sent.
The writer came back a few milliseconds later with its commit, and so waited for two whole segments, where others wait for one and a half.

## The options

| Option | |
|---|---|
| Take a look that began before the call arrived, but after the caller began | Not built. It saves the whole round in a crowd, but rests on the rates of two clocks |
| Open with no look, and let the commit carry the name as a condition | Not built. `table()` could then return a table that was renamed or dropped, with columns that are out of date |
| The committer waits a few milliseconds after such an answer | Not built. Every warm commit would pay, and it helps only callers that are near and quick |
| Get the claim's position and the next, and pass only if both are empty | Not built. A put lands after half of its time, so the first is nearly always filled |
| **Get both, and pass if each is empty or the relay's own** | Chosen |

A relay knows what its own claim does. If that leaves the name, the definition and the fence alone, the description is the same whether or not it has landed.
So the look need only show that no rival has written. A rival's first segment lies in the claim's position or the next, and the relay holds both, so cleanup leaves it there ([R1](../spec/format.md#writing)).
Reads still wait, since they need the claim's commits.

The model's search `log/glances` breaks P5 without each of three rules: the claim is the first of a position that is held, both positions are fetched, and the relay has begun no other chain meanwhile.

## What each change gains

These are from `examples/bill.rs` with `kb=23 seconds=20`, in simulated time, on three seeds. `storm` is `tables=1 multi=0`, and *own* is a credential for each handle. Waits are in ms.

| | Appends' p99 before | After | First calls' p50 before | After |
|---|---|---|---|---|
| `storm` | 158, 142, 146 | 135, 142, 134 | 131, 114, 117 | 109, 115, 100 |
| `corvid` | 181, 183, 177 | 171, 166, 166 | 93, 89, 87 | 86, 82, 83 |
| `storm`, own | 182, 181, 177 | 164, 151, 153 | 141, 144, 143 | 132, 122, 123 |
| `corvid`, own | 209, 205, 208 | 202, 206, 202 | 116, 115, 117 | 114, 114, 112 |

"After" has one more change: a new process's first permit is put twice at once. With one credential that is one put in a run, so the first two rows are the look's gain, and its bill rose by under $0.07.
With a credential for each handle the look is hidden behind the permit, so the last two rows are mostly the second copy's. It costs about $0.20 a million commits there.

Looks at one log are up to 40 ms apart while a relay looks at many. With 16 ms, `tenfold-lake`'s simulated p99 went from 237 to 232 on one seed, which is within chance, so that was not kept.

## How it meets the rest

| | |
|---|---|
| Open handles, changes of columns | A claim with a new definition is waited for, and a rival's is found in either position. `scenarios/describing.rs` has both |
| Transactions, renames, drop and undrop | A claim with any such part is waited for, and so is one on a head whose queue may hold one. The simulation checks each name that a writer finds against the lake log |
| Vacuum, erasure, pins | A claim with a fence or a pin is waited for. A blank in a kept position is no segment of the relay's, so the look falls back on the whole one |
| Repair, lost segments | It reads the receipts as often as a holder's look does |
| Backup | A copy that has stopped is refused after the look, as before |
| Keys, carried files, compaction, adopted files, redone statements | Their changes are passed. A description says nothing of rows |
| Subscribers, read-only callers, the catalog, the connectors | They open tables by the same call, and read by the look that waits |
| No relay | Nothing has changed |

## What is left

A commit to a table that has rested for 4 s first [looks for every segment since the checkpoint](bugs/commits-on-a-lost-segment.md). That is up to 32 gets, and the slowest of them is its wait.
On separate machines those were most of the relays' 8,500 gets a second, at 3,000 commits. To look for only some would let commits be acknowledged on a lost segment.
To checkpoint once the looks have cost as much as a checkpoint would save two fifths of those requests and a quarter of their bill, by arithmetic. It was not built, since no run of under a minute would show it.
