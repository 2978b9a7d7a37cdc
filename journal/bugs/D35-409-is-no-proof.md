# The test of put-if-absent took a 409 for proof

**Showed.** On a store that ignores the condition, a probe that met another write passed, and the writer then overwrote a commit.

**Cause.** `Creation::Contested` stood both for "the key is taken" and for "two writes overlapped".

**Fix.** The second is now `Creation::Overlapped`, as is a 412 that is not in the store's words. The probe is sent again until it has a real answer.

**Test.** `a_409_does_not_pass_the_test_of_put_if_absent`.

**Cost.** One more request when a probe meets a 409.
