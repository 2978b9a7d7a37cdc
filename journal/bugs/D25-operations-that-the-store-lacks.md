# S3 calls that the store lacks emptied or deleted the object

**Showed.** boto3's `rename_object` left an empty object, and `delete_object_annotation` deleted the object. A delete of one version, or on a condition of size, deleted whatever was there.

**Cause.** s3s takes a request with a parameter that it does not know for the plain operation, and we refused only what we had thought of.

**Fix.** `s3/offered.rs` lists each operation with its parameters and headers, and the rest gets 501. An entry of a batch delete may hold nothing but a key.

**Test.** `unknown_parameters_and_headers_are_refused`.

**Cost.** Headers that were dropped in silence, such as tags, encryption and `Cache-Control` on a put, are now refused.
