# Fifty slow, empty pages of a listing failed a vacuum

**Showed.** A store may send many pages with a token and no keys, as S3 does over deleted versions. All of them had to fit in one request's time, and each retry began at the first.

**Cause.** The bucket followed the tokens itself, below the retries.

**Fix.** `Bucket::list_step` makes one request, and `Objects::list` gives each step its own time and retries. A token that comes twice is an error.

**Test.** `a_run_of_empty_pages_is_resumed_where_it_failed`.

**Cost.** None.
