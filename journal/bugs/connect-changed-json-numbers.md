# Connect saved numbers that its converter had changed

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** 12345678901.12345678 was saved in a decimal as 12345678901.12345700, and 1e20 written in full as 7766279631452241920.

**Cause.** `JsonConverter` makes a double of a fraction and keeps 64 bits of an integer. The sink took both for exact.

**Fix.** `JsonNumbers` finds such numbers in the record's original bytes, and the record is bad unless a fraction goes to a float. The converted value alone is not enough: 1.000000000000000001 arrives as 1.0.

**Test.** `RecordsTest.numbersAreSavedAsTheyWereWrittenOrNotAtAll`.

**Cost.** Each record is searched for long numbers, and one that has any is parsed twice.
