# Connect missed some changed numbers, and refused some that were intact

**Found by** an independent test of Kafka Connect, run by a model.

**Showed.** After a `Cast`, or with a zero byte after the JSON, 1e20 written in full was saved as 7766279631452241920. With a schema, 3000000000 as `int32` was saved as -1294967296. Yet 1767945600.123456 was refused, and so was 0.1 beside 0.10000000000000001.

**Cause.** `JsonNumbers` knew nothing of schemas, read further than the converter, matched only by equal value and type, and trusted only 15 digits.

**Fix.** It reads one value, narrows each number by its schema, and looks for the result in each type that a cast gives. With no transforms it also goes by the field. A double is intact if its shortest form is what was written.

**Test.** `RecordsTest.castsAndTrailingBytesDoNotHideChangedNumbers`, `numbersThatTheirSchemaNarrowsAreBad` and `numbersThatKeptTheirDigitsAreSaved`.

**Cost.** Every JSON record with a schema is parsed twice. With transforms, a sound value that equals a changed one in its record is still refused.
