# A console or a catalog did not start without a temporary folder

**Found by** an independent test of credentials, run by a model.

**Showed.** Behind a pipe, with no token given and no usable `TMPDIR`, it exited.

**Cause.** It could not write the file for the token that it had made up.

**Fix.** It warns and serves. The token is still not printed to a pipe.

**Test.** `test_a_server_with_no_temporary_folder_starts_and_stays_guarded`.

**Cost.** Nobody can use what the token guards until the server is given a token or a folder.
