# The fixes for arrays, queues and readers

By someone who wrote none of `4765b91`, `68a3f49` and `d3617de`.

**Found, and fixed.**
- [The check of arrays](../bugs/panic-at-a-malformed-dictionary.md) read a shared dictionary, or shared run ends, again for each batch.
- [The excuse for an empty queue](../bugs/empty-queue-taken-for-spent.md) also covered readers and files, and took a replayed commit for one that had saved the rows.
- Older: [an index named 0](../bugs/index-named-zero.md), [members named by bytes](../bugs/members-named-by-bytes.md) and [very long durations in Polars](../bugs/polars-overflowed-a-duration.md).

**Found, and since fixed.** [A needless refusal](../bugs/null-list-of-fixed-size.md), which is older too.

**Held.**
- About 3,300 writes of 500 random nested types, with required parts, gave the same rows, schemas and refusals before the check of arrays and after these fixes.
  They were sliced, empty, in chunks, dictionaries and runs, from pyarrow, pandas, Polars and DuckDB. Extension types and DuckDB's enums and views were among them.
- A transaction that was aborted or refused excuses no queue.

**The changed tests are as strict.** One expected a refusal of a null that its table allows, which was always saved when it was not encoded. Its replacement asks for the exact rows, and for a refusal where the table requires the member. A panic fails both.
The other lost its mark and gained cases.

**Not tried.** Times of an optimised build, and older releases of the libraries.

**These fixes in turn** (`25a5401`), by someone else.
- Found, and fixed: `set_index(0, drop=False)` was newly refused.
- The test of shared dictionaries left the cost of copying a part out of its bound, so it failed at times in an optimised build. It now measures that, allows 10 checks where it allowed 25, and takes the least of three rounds.
  On a loaded machine it passed 20 times of 20 in a debug build, which is what the tests use, and 19 in an older optimised one. With the check made for each batch, all four cases fail.
- Held, beside the older build: a dictionary or runs refilled in place between parts, eleven names of an index, and six types through `to_polars`. pyarrow was always a declared dependency.
- A reader that failed in mid-read, at a missing file or a bad cast, fails again for pyarrow, Polars and DuckDB. The older build gave each of them no rows.
- The excuse for a queue was only read.
