# Commits failed if only the requests for permits did

**Found by** an independent test of rights, run by a model.

**Showed.** With `permits/` refused or failing, a commit beside a relay raised an error or ran out of time, though the bucket would have taken its segment.

**Cause.** A refused permit ended the commit, and one that kept failing was tried for as long as a commit waits. So was a watchword.

**Fix.** All four requests, the caller's and the relay's for a permit and for a watchword, are given up once three others have succeeded meanwhile. The caller then goes to the bucket, as it does after a refusal.

**Test.** `test_commits_go_to_the_bucket_if_only_requests_for_permits_fail`.

**Cost.** A writer who has lost its rights hears so two seconds later, from the bucket. While the fault lasts, one commit in 30 s waits three seconds.
