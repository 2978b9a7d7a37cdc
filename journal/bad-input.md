# Inputs that were taken, and should have been refused

**The problem.** The model, the simulation and the fault checks all give the system well-formed rows, and then attack the log. None of them makes
a newcomer's mistakes. So we made some dozens of those by hand, against the Python package and the command. The log held.
The edges did not: each of these was acknowledged, and stored or returned something wrong.

| Given | What happened | Now |
|---|---|---|
| `append({"depot": "oslo"})`, meant as one row | Four rows of one letter each: pyarrow takes a text for a list | Refused |
| `2.7` in a JSON file, for an integer column; `1.239` in a CSV file, for two decimals | Stored as 2 and 1.24: Arrow's parsers cut to fit | Read with spare digits, so the table's own exactness check refuses them |
| An import of Spark's 96-bit timestamps, with 1500 or 2500 among them | Read as dates in 2084 and 1915: nanoseconds wrap around | Read as microseconds. Digits below that are lost, which Spark never writes |
| An import of another lake's folder, or of this one's under another spelling | Accepted, though such files hold deleted rows, and that lake's cleanup may delete them | Refused by the layout of the path, and no longer by comparing addresses |
| A transaction with a batch that was saved before in one table, and a new one in another | Reported as a replay, so the new batch passed for saved | Refused |
| A list with a date and then a time, with times in and out of a zone, or with nanoseconds | pyarrow cut each to the kind of the first, and to microseconds | Refused |
| `update` with `Decimal("1.23456789012345678901E-7")`, or `Fraction(1, 3)` | Their text was read as SQL: a float, and 0 | Stored as what they are |
| An update that carried a decimal past 38 digits | Stored, as the type of the sum was the column's own | Refused |
| `changes()` of a table with its own `_change_type` | Two columns of one name, of which a dict keeps one | Refused |

Each has a test that failed first. The first three share a cause: we had one strict check, `Shape::conform`, and took it that all rows
passed through it whole. They do pass through it, but a library had changed them on the way.

**Left as they are.** A time in a text file is cut to its column's unit. `create --from` guesses a text file's types, so `007` becomes 7.
An update made infinity of a float too large for 32 bits ([since refused](bugs/A19-numbers-changed-by-sql.md)). `overwrite` of a reader that has been read already empties the table,
as there is no telling it from no rows. `restore` undoes any of these.
