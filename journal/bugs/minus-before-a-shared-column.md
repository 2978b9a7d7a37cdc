# `ORDER BY -id` is refused after `JOIN ... USING (id)`

**Open.** It is an error, never a wrong answer, and `-t.id` works. `test_a_shared_column_may_be_negated_by_its_bare_name` is expected to fail.

**Showed.** "Ambiguous reference to unqualified field id", for `-id` in `ORDER BY`, `GROUP BY` or `HAVING`, and in the select list of a `NATURAL JOIN`. Some functions of such a name fail in the same way.

**Cause.** The planner asks for the operand's type before it knows which of three columns the name means. `sql/src/using.rs` gives the name its table only in the select list and `WHERE`, and only for `USING`.

**Not tried.** To do so in the other clauses too. There a name may also be the result's, so a slip would sort or group by the wrong column.
