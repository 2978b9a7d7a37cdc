# Secrets in arguments showed in `ps` and in errors

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** Any user could read a server's `--token` for as long as it ran. A stray word, or a key in Base64 that was taken for an option's name, was repeated in the error.

**Cause.** Nothing changed the command line, and the parser quotes what it refuses.

**Fix.** `cli/secrets.rs` overwrites those values as the command starts, and takes stray words out of errors. Refusing such options would break scripts, and would show the secret for just as long. They still show for the moment before that, and outside Linux.

Secrets are now [refused as arguments](../no-proof-no-trust.md#secrets).

**Test.** `test_no_secret_is_taken_as_an_argument`, `test_in_refused_arguments` and `test_in_the_name_of_an_option`.

**Cost.** An error no longer quotes a mistyped command, though it still suggests the right one.
