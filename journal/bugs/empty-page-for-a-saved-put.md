# A gateway's empty page passed for a saved put

**Showed.** An empty page that is itself kept in a bucket has a 200, no body, a request id and a digest, as the reply to a put has.

**Cause.** Any digest was taken for the store's word.

**Fix.** The digest of no bytes is no answer to a put of some. The digest cannot be compared with what was sent, since an encrypted object has another. A gateway that makes up all the store's marks cannot be told from it.

**Test.** `an_empty_page_that_is_kept_in_a_store_is_no_saved_put`.

**Cost.** None.
