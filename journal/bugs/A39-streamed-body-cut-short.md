# A streamed body that stopped short replaced the object

**Showed.** An `aws-chunked` body that ended after its first chunk got 200.

**Cause.** s3s takes the end of any chunk for the end of the body. We compared neither its length, nor a checksum that never came.

**Fix.** The size must be the one announced, and the trailers exactly those announced. A body that says it is in chunks, and is not signed as such, is refused: it was stored with its framing.

**Test.** `a_streamed_body_is_stored_only_if_it_is_whole` cuts one at every byte.

**Cost.** None.
