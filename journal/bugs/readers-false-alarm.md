# Any reader could make a maintained lake look unwell

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** From reading: one call to a relay made `status` report `maintainer_read_only`.

**Cause.** A maintainer that may not write can prove no more than a reader can.

**Fix.** The alarm counts only while no maintainer's report shows that one is running. Without one a reader can still raise it, as dropping it there would hide a real fault.

**Test.** `test_a_maintainer_with_read_only_credentials_is_named_though_it_cannot_report`.

**Cost.** A read-only maintainer beside a sound one shows only in its own `/health` and metrics.
