# With no maintainer, a stream made its table unreadable

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** A query of a streaming table went from 0.7 s to 18 in two minutes, and nothing stopped that.

**Cause.** Only a maintainer merged small files, or throttled their writers.

**Fix.** Past 8,192 such files a writer merges them, as one already resolved changes by key. [The design](../upkeep-that-ends.md) has the options.

**Test.** `with_no_maintainer_writers_keep_small_files_few`.

**Cost.** One commit for each 1,024 files reads its table's head. With no maintainer, the call that merges takes up to 30 s longer, and the history gains compactions that nobody asked for.
