# An upsert of more keys than memory takes ended the process

**Found by** a list of what the documents admitted, made by a model.

**Showed.** With 120 MB to spare, an upsert of ten million streamed rows aborted with "memory allocation failed".

**Cause.** The rows went straight to files, but the hashes of their keys were gathered with no look at the memory.

**Fix.** `memory::check_keys` is asked as keys are gathered, as a transaction takes them in, and before a reader loads unresolved ones.

**Test.** `test_many_keys.py`.

**Cost.** A change that would just have fitted may be refused.

**Left.** Spark's driver still holds every new key, and the catalog still copies files in memory.
