# Connect stored false or null for a value that lacked its schema's type

**Found by** an independent test of the connectors, run by a model.

**Showed.** Under a `boolean` field, `"true"` was stored as false. Under an optional `string`, `10115` was stored as null.

**Cause.** `JsonConverter` reads any node as the type of its schema. The sink compared only numbers with the JSON that was written.

**Fix.** It compares booleans, text, bytes and arrays too, and such a record is bad.

**Test.** `valuesThatLackTheTypeOfTheirSchemaAreBad`.

**Cost.** None for sound records.
