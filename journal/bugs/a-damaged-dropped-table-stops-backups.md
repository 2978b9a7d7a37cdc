# Damage in a dropped table stops backups

**Found by** an independent test of the operator's tools, run by a model.

**Open.** If a table is damaged after its drop, `verify`, `vacuum` and `backup` fail, and `repair` does not help.
