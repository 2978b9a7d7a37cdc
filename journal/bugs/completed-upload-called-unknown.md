# An upload in parts failed with "no such upload", though its object was saved

**Showed.** With replies lost, boto3's `upload_fileobj` raised `NoSuchUpload` for half of its objects, all of which were there.

**Cause.** The client sent its complete again, and our store had forgotten the upload.

**Fix.** An object names the upload that made it. The same complete succeeds again while that object lasts, with or without `If-None-Match`.

**Test.** `an_upload_that_is_completed_again_succeeds_while_its_object_lasts`.

**Cost.** A byte for each object, and 19 for one that came in parts.
