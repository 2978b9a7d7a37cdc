# A review of the fixes to buckets

**Changed tests.** All are as strict as before. A 409 now has its own outcome, in `cloud.rs` and in `Faulty`, and a claim still reads the object back after it. The scripted listing gained the `IsTruncated` that S3 sends. The hook on syncs records what it did, and can now fail one.

**Held.**

- The HTTP client (D15) was compared with that of `object_store`, option by option. `test_connections.py` runs it with TLS, trusted and not, through proxies, and with the credentials of an instance, a container and a web identity.
- Google's and Azure's puts, listings and batches (D5, A15) are accepted in the forms that they are known to have: `so_are_their_whole_replies`. Neither service was run, nor were their credentials fetched.
- Of forty addresses (A38), two that worked are now refused: one with a port, which was ignored, and one that ends in a newline. Eight spellings of one folder import its file once.
- D35, A14, B9, B10 and the failed sync were only read. The last is still open for other handles. A new process in an empty mount point that `/etc/fstab` does not list still begins a new lake.

**Found.**

- D6: [a writer went on with a log that was gone](../bugs/log-taken-from-under-a-writer.md).
- D5: [an empty page passed for a saved put](../bugs/empty-page-for-a-saved-put.md).
- H6: one table's failure ended a long read of any other.
- H7: an upload's progress went unseen on a machine with very many sockets.
