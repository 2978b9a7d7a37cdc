# Any reader could make a maintained lake look unwell

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** From reading: one call to a relay made `status` report `maintainer_read_only`.

**Cause.** A maintainer that may not write can prove no more than a reader can.

**First fix.** The alarm counted only while no maintainer's report showed that one was running. Without one a reader could still raise it.

**Fix.** The call [is gone](../expiring-on-proof.md#what-a-report-may-say).
