# A forked process's commit was saved in another store

**Found by** an independent test of credentials, run by a model.

**Showed.** A process opened a lake, pointed `AWS_ENDPOINT_URL` at a copy, and forked. The child's append went to the copy.

**Cause.** A child opens its handles anew, by the variables of that moment.

**Fix.** It goes by [the variables of the first opening](later-credentials-reached-a-handle.md).

**Test.** `python/tests/storage/test_forked_handles.py`.

**Cost.** A child that wants other variables must open the lake itself.
