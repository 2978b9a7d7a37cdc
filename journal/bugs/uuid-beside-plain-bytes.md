# A UUID as a parameter did not match its bytes in a plain binary column

**Found by** an independent test of the clients, run by a model.

**Showed.** After `append` of a `UUID` to a `binary` column, `WHERE v = $1` with the same object found nothing.

**Cause.** `append` stores its 16 bytes, and a parameter is its text. SQL's `INSERT` stored the 36 bytes of that text.

**Fix.** Such a parameter is refused wherever it would become plain bytes, and is followed there through subqueries, structs, maps and lists. A cast to text makes it plain text. To take it for 16 bytes would have missed the rows that SQL has stored.

**Test.** `test_a_uuid_is_not_taken_for_its_text_beside_plain_bytes` and `test_a_wrapped_uuid_is_not_taken_for_its_text_beside_plain_bytes`.

**Cost.** Such a statement must be given `id.bytes` or `str(id)`.

**Left.** What a function computes from the parameter is plain text.
