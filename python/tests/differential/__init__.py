"""A differential fuzzer: random SQL on random tables must give the answers that DuckDB gives.

`tables` makes the rows, `grammar` the SQL, and `ways` runs a case through one way into a lake.
`search` compares, counts what was refused, and shrinks whatever differs.
"""
