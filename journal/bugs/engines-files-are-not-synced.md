# In a folder lake, nobody synced an engine's files

**Showed.** Found by reading: engines write with plain file calls, and the catalog only read the footers. A power cut could leave a saved commit with empty files.

**Cause.** The log listed files that the bucket's own put had not written.

**Fix.** Now [the catalog commits copies](D3-engine-deletes-its-files.md), which are put and synced as any other.

**Test.** `test_a_write_needs_nothing_of_the_cache` removes all that the engine wrote. No test cuts the power.

**Cost.** That of the copy.
