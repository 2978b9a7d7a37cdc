# A made-up token reached logs

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** Under a service manager, stdout is the log, and the console and the catalog printed their tokens there.

**Cause.** Only a regular file was closed to other users.

**Fix.** A pipe or a socket is given the name of a file of mode 0600, which goes when the server stops.

**Test.** `test_a_pipe_is_told_only_of_a_private_file_with_the_token`.

**Cost.** A program that read the token from a pipe must read `token_file`, or give a token.
