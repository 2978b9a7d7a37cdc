# A review of the fixes to buckets

**Changed tests.** All are as strict as before. A 409 now has its own outcome, in `cloud.rs` and in `Faulty`, and a claim still reads the object back after it. The scripted listing gained the `IsTruncated` that S3 sends. The hook on syncs records what it did, and can now fail one.

**Held.**

- The HTTP client (D15) was compared with that of `object_store`, option by option. `test_connections.py` runs it with TLS, trusted and not, through proxies, and with the credentials of an instance, a container and a web identity.
- Google's and Azure's puts, listings and batches (D5, A15) are accepted in the forms that they are known to have: `so_are_their_whole_replies`. Neither service was run, nor were their credentials fetched.
- Of forty addresses (A38), two that worked are now refused: one with a port, which was ignored, and one that ends in a newline. Eight spellings of one folder import its file once.
- D35: a store that ignores the condition, behind a gateway that gave every other probe one of two 409s, a bare 412, a page with a 412, a 304, a 501 or nothing. No segment was sent.
- A14: the listing of a Delta table's log was answered with a 403, three kinds of 404, an empty 200 and a 501. Neither its folder nor one file of it was imported.
- B9: a vacuum, `verify` and the import of one file, with empty pages before every listing, a 503 for every fifth, and nothing listed in the end. No row was lost.
- B10: with no right to delete, a writer upserted, compacted, pinned, unpinned, renamed and dropped, and no stale label misled a reader. Retention, grace and pins of 9,000 years and more went through `configure`, vacuum and the command.

**Found.**

- D6: [a writer went on with a log that was gone](../bugs/log-taken-from-under-a-writer.md).
- D5: [an empty page passed for a saved put](../bugs/empty-page-for-a-saved-put.md).
- H6: one table's failure ended a long read of any other.
- H7: an upload's progress went unseen on a machine with very many sockets.
