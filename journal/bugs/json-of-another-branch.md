# An outer column was taken for JSON by its name alone

**Found by** an independent test of recent fixes, run by a model.

**Showed.** If two branches of a `UNION` used one alias, a subquery cast plain text as JSON, or JSON as plain text.

**Cause.** An outer column was traced to the first step anywhere in the plan that had its name.

**Fix.** Each step knows the queries around it, and looks only there.

**Test.** `test_an_outer_column_is_json_only_in_its_own_branch`.
