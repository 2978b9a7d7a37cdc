# Attacks on reads at the present time, and on the simulation's excuses

**[A42](../bugs/A42-present-misses-commits.md).** A gateway put the store 3, 7 and 600 s ahead. After each of an append, a create, a rename and a drop, the present was read by a scan, a whole snapshot, a snapshot of names and SQL, from the writer's handle and from a new one.

- *Held:* at 7 and 600 s, all 44 reads were refused with the reason.
- *Found:* at 3 s, all 22 gave the rows or names of before the write, since the store is believed from 2 s and the refusal began at 4. Now the writer's handle is refused in each, as is a new one while the commit's lead lasts.
- *Left:* once that lead has run out, a new reader takes the commit for a later one. That is [the misdating itself](../limits/W2-a-store-whose-clock-is-wrong.md).

**The simulation** gave every commit minutes of slack in its date and order, in any seed with a slow store. Now only a commit has it whose own segment records the doubt, and only by that much.
In those seeds it also took no account of pauses for retention. Now it does for each that a committer noted before cleanup looked.

**Its audit** resolved unknown outcomes one by one, and [could run out of time](unfinished-work.md). It now resolves them side by side, within the same limit.
