# The fixes for arrays, queues and readers

By someone who wrote none of `4765b91`, `68a3f49` and `d3617de`.

**Found, and fixed.**
- [The check of arrays](../bugs/panic-at-a-malformed-dictionary.md) read a shared dictionary, or shared run ends, again for each batch.
- [The excuse for an empty queue](../bugs/empty-queue-taken-for-spent.md) also covered readers and files, and took a replayed commit for one that had saved the rows.
- Older: [an index named 0](../bugs/index-named-zero.md), [members named by bytes](../bugs/members-named-by-bytes.md) and [very long durations in Polars](../bugs/polars-overflowed-a-duration.md).

**Found, and open.** [A needless refusal](../bugs/null-list-of-fixed-size.md), which is older too.

**Held.**
- About 3,300 writes of 500 random nested types, with required parts, gave the same rows, schemas and refusals before the check of arrays and after these fixes.
  They were sliced, empty, in chunks, dictionaries and runs, from pyarrow, pandas, Polars and DuckDB. Extension types and DuckDB's enums and views were among them.
- A transaction that was aborted or refused excuses no queue.

**The changed tests are as strict.** One expected a refusal of a null that its table allows, which was always saved when it was not encoded. Its replacement asks for the exact rows, and for a refusal where the table requires the member. A panic fails both.
The other lost its mark and gained cases.

**Not tried.** Times of an optimised build, and older releases of the libraries. The reader that keeps failing was only read, beside its test.
