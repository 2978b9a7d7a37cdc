# Opening a table beside a claim, and reads that are passed on

An attack on "Describe a table without waiting for the segment under way" and on "Spread a hot table's readers and subscribers over the relays".
It took **27 minutes** with the real programs, short of the half hour that a feature needs. Runs overlapped: 14 minutes of aimed cases, 18 of a slow stream and 13 of reads passed on.
The build was optimised, with a store of one node and one or two relays behind `python/tests/gateway.py`. **No answer was wrong, and no row was lost or doubled.**

## The reading

No hole was found. A rival's first segment lies in the claim's position or the next, and cleanup keeps or blanks either. A blank has no author, so it never passes for the relay's own.
A second claim of a position begins a new chain, and so does the first claim after a rival's, which alone lets cleanup empty that position. The chain is compared after the gets.
The head that lacks the claim is not published, and looks to describe are shared with no other kind. In `passing.rs` a caller joins only a call that has not begun.

## Aimed cases

In each of 689 cases the relay's put was stalled, lost, refused with 503 or landed late, or its reply was held or lost. Meanwhile a direct writer made one to three changes: it added, dropped or swapped columns,
renamed, swapped, dropped, undropped, made again, replaced, restored or configured the table, or committed a transaction, some with a new column. Then another handle opened the table or staged rows.

| What was asked | Count | What the relay's requests showed |
|---|--:|---|
| An opening before the rival wrote | 301 | 285 were answered by gets of the two positions, with no read of the floor |
| An opening or a staging after it | 460 | 430 began on the new path and left it, and 30 took the old one |
| A staging while the held claim was itself an alter or a rename | 152 | All took the old path |
| Cases with a vacuum first, at no retention and a second's grace | 174 | The gets met blanks in the claim's position and in the next |
| Cases whose gets were held while the relay wrote again and a vacuum ran | 104 | Most of the held gets then found their position empty |

Each of 635 later writes landed in the right table and columns. A held write that was acknowledged was there once, and one that was refused was absent. After a replace or a restore only the latter, and that no row was doubled, was checked.

## A slow stream

Two writers appended 2,294 rows through a relay whose puts took 0.1 to 0.9 s. Of those puts 6% were lost, landed late or lost their replies, and gets were delayed too.
The table or a column was renamed 301 times, mostly by a direct writer, beside transactions and vacuums. None of 13,645 openings and stagings took an old name or refused the current one.
During 7,468 of them the relay made only the gets of the new path.

## Reads that are passed on

A table with 40 KB of properties, and bursts of reads, made its relay send readers on. There were 1,659 commits, among them deletes, overwrites, restores, transactions and changes of columns, with vacuums.
Relays were killed 13 times and frozen 17 times. Their replies were delayed in 22 spells, and the store's in 37.
None of 42,644 heads was older than what had been acknowledged. The rows and columns of 3,627 scans, and the inserts of 4,884 versions that subscribers followed, matched a model.

A relay does not publish how much it passes on. In 31 of 89 samples of 3 s, one sent over 500 KB and hardly read the table's log. So only a part of those reads was passed on, and the subscribers' part is unknown.

In a further run of 134 s both relays were frozen together 15 times, for 0.5 to 6 s, and woken in either order. Its 10,639 heads, 774 scans and 963 followed versions were right. Only 3 of its 15 samples showed passing on.

## Not tried

A purge or a repair during a claim, a relay killed during an aimed case, three relays, and renames or drops of a table whose reads are passed on.

Two wrong guesses cost time. A client whose endpoint differs from its relay's read the bucket itself, so both must go through one gateway. And Python's `Table.schema` asks for a head, not a description, which `Lake.table` and `Table.stage` ask for.
