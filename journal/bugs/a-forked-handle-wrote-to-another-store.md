# A forked process's commit was saved in another store

**Found by** an independent test of credentials, run by a model.

**Showed.** A process opened a lake, pointed `AWS_ENDPOINT_URL` at a copy, and forked. The child's append went to the copy.

**Cause.** A child opens its handles anew, by the variables of that moment.

**Fix.** It is refused if those that choose the store have changed.

**Test.** `python/tests/storage/test_forked_handles.py`.

**Cost.** Such a program must give its endpoint as an option.
