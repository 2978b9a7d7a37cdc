# A revocation did not stop a grant that was on its way

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A grant ended with an unknown outcome, and `revoke` said that there was no such grant. Then its put landed.

**Cause.** A revocation that found nothing appended nothing.

**Fix.** It makes and revokes the grant in one record, which outruns any late one, and still fails. History leaves the pair out.

**Test.** `a_revocation_that_finds_no_grant_bars_one_that_is_on_its_way`.

**Cost.** A mistyped revocation takes a commit, and two of the 1,024 changes that are remembered. Release 0.4.0 shows the pair.

**Tried.** History first knew such a pair by its one time. But records share a time while a log's clock stands still, and two older tests then lost real changes. The record now has a mark.
