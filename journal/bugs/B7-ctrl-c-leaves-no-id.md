# Ctrl-C in a write left no id to resolve

**Showed.** The write might or might not be saved, and nothing could tell which.

**Cause.** The id lived only in the future that Ctrl-C dropped.

**Fix.** `commit::Sent` notes each commit of a call before it leaves, and forgets one that is refused. Python puts the ids on the exception, and for a script that was stopped part of the way gives a `commit_id` that `resolve` will not answer for. The command reports an unknown outcome, with exit code 4 and the id.

**Test.** `python/tests/test_sources.py`: `test_ctrl_c_in_a_write_gives_the_id_to_resolve`.

**Cost.** A command that writes now exits with a code on Ctrl-C, and does not die of the signal.
