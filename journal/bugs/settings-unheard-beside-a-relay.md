# A writer beside a relay never heard of new properties or dropped columns

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** It went on carrying files after `carry-files=false`, and its values for a dropped column were acknowledged.
- **Cause.** A relay's answer tells of no newer definition.
- **Fix.** The premise has a hash of the properties, and the fields that get values. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py` for the dropped column. No test here shows the property beside a relay.
- **Cost.** One refusal for each writer after a change of properties, and a few bytes a column in each request.
