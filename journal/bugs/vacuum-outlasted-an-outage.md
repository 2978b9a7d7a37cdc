# A vacuum of a large lake took hours to fail

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** With 1,200 tables out of reach, `vacuum` took 49 minutes of simulated time to say so.

**Cause.** A table that fails holds up no other, so each waited out its own timeout, 16 at a time. So it was with dropped tables, and with `maintain --once`.

**Fix.** A run ends once two more tables in a row are unavailable than it takes at once. A vacuum whose requests succeed still has no deadline, since one that was always cut short within a round would never finish.

**Test.** `upkeep_of_a_whole_lake_ends_soon_if_no_table_can_be_reached`.

**Cost.** A run no longer outlasts an outage of a few minutes to clean the remaining tables.
