# The store obeyed a garbled list of deletes, and a put with no length emptied its object

**Showed.** A batch delete with a wrong `Content-MD5` got 200 and deleted. A put with a body and no `Content-Length` got 200 and stored nothing.

**Cause.** s3s parses a delete's body and checks no digest of it. HTTP takes a request with no length for one with no body.

**Fix.** A copy of the list is held against its digests like any other body. A body with no length gets 411.

**Test.** `a_put_with_no_length_or_a_garbled_list_of_deletes_changes_nothing`.

**Cost.** The list is in memory twice.
