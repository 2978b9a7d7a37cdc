# A review of writes from tables read apart, spent sources, and what an interrupted call says

Of `913b9aa`, `5682bb8`, `f145d3f` and `313319d`.

**Found and fixed.**
- [A row that one write passed over was taken away by the next](../bugs/passed-over-rows-taken-away.md), and trials could agree by chance.
- [New sources were refused as spent](../bugs/fresh-sources-called-spent.md), and [a library's thread was held at exit](../bugs/library-thread-held-at-exit.md).
- [Ctrl-C round the wait](../bugs/ctrl-c-round-the-wait.md), [a repeat that cannot be made](../bugs/repeat-that-cannot-be-made.md), and [one that its other table refuses](../bugs/repeat-refused-by-its-other-table.md).

**Held.**
- 700 random histories of three tables, with deletes, changes by key, compactions, restores and transactions between a transaction's reads, and then one of ten writes. Each that was saved had the effect that SQLite gives at one moment. One in nine was refused.
  Eleven column types, nested ones too, gave no needless refusal. Sums of floats did, as their last digits vary.
- Fourteen calls, with Ctrl-C or a cut link at each of their puts, landed or lost. The result, or `resolve` of the id, always matched the lake.
- 5,700 real signals at random instants of seven kinds of write, after the fixes: the same.
- 30,000 claims of one writer. The log's entries for them slowed no commit, and `verify` passed.
- Threads writing to one transaction while another commits it, beside 291 forked children that wrote: each write was saved exactly if its call and the commit returned.
- 63 kinds of empty iterable, inside a generator and inside `map`, emptied a table. Only a recursive `glob.iglob` is refused.
- Seven writes repeated under a name after eleven kinds of change to the table, alone and in transactions.

**The changed tests.**
- `test_one_snapshot.py`: the old test demanded that a delete of orphans from tables read apart be refused, and the line kept. The new ones demand that the line be kept and the true orphan go, and refusal where the moment matters.
  For one statement that is as strict. The old refusal also shielded the statements after it, and the new tests did not look there: that is the first bug above, which now has its tests.
- `outcomes.rs`: its three new tests fail when their fixes are undone, in five ways: reusing the client of a rename, or of a claim, keeping a withdrawn id, and either answer at a trimmed floor.

**Left.** A43 and H12: one more way was weighed or tried for each, and their files say why it fails.
A query, unlike a write, goes by what its transaction has read apart, as `docs/sql.md` says. So do rows that Python passes from such a query to a write.
