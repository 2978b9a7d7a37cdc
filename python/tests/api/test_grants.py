"""Setting grants by Python, SQL and the command. `engines/test_access*.py` has what they do."""

import dataclasses
import shutil
import subprocess
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import SCHEMA, command, run_json

ADA_READS = ll.Grant("user", "ada@corvid.example", "read", "table", "shipments")
CREW_CREATES = ll.Grant("group", "crew", "create", "namespace", "sales.eu")
BOB_IS_CREW = ll.Grant("user", "bob", "member", "group", "crew")
TRINO_ACTS = ll.Grant("user", "trino", "impersonate", "lake", None)
ALL = [ADA_READS, BOB_IS_CREW, TRINO_ACTS, CREW_CREATES]


def by_python(lake: ll.Lake, verb: str) -> None:
    change = getattr(lake, verb)
    change("read", tables="shipments", users="ada@corvid.example")
    change(["create"], namespaces="sales.eu", groups=["crew"])
    change("impersonate", whole_lake=True, users=["trino"])
    (lake.add_members if verb == "grant" else lake.remove_members)("crew", "bob")


def by_sql(lake: ll.Lake, verb: str) -> None:
    to = "TO" if verb == "grant" else "FROM"
    lake.sql(f"""
        {verb} SELECT ON TABLE shipments {to} USER 'ada@corvid.example';
        {verb} create ON SCHEMA sales.eu {to} GROUP "crew";
        {verb} IMPERSONATE ON LAKE {to} USER trino;
        {verb} GROUP crew {to} USER bob""")


def by_command(lake: ll.Lake, verb: str) -> None:
    for words in [
        f"{verb} read --table shipments --user ada@corvid.example",
        f"{verb} create --namespace sales.eu --group crew",
        f"{verb} impersonate --whole-lake --user trino",
        f"group {'add' if verb == 'grant' else 'remove'} crew bob",
    ]:
        run_json("--lake", lake.uri, *words.split())


@pytest.mark.parametrize("way", ["by_python", "by_sql", "by_command"])
def test_each_interface_grants_lists_and_revokes(lake: ll.Lake, table: ll.Table, way: str) -> None:
    globals()[way](lake, "grant")
    rows = [dataclasses.asdict(it) for it in ALL]
    assert lake.grants() == ALL
    assert run_json("--lake", lake.uri, "grants") == rows
    shown = lake.sql("SHOW GRANTS").to_arrow().to_pylist()
    assert shown == [row | {"object": row["object"] or ""} for row in rows]

    globals()[way](lake, "revoke")
    assert lake.grants() == []
    history = lake.grant_history()
    assert [it.operation for it in history] == ["revoke"] * 4 + ["grant"] * 4
    assert (history[-1].grant, history[-1].user) == (ADA_READS, table.history()[0].user)
    assert len(run_json("--lake", lake.uri, "grants", "--history")) == 8


@pytest.mark.parametrize(
    ("statement", "error"),
    [
        ("GRANT READ ON TABLE nowhere TO USER ada", ll.NotFoundError),
        ("GRANT READ, CREATE ON TABLE shipments TO USER ada", ll.InvalidInputError),
        ("GRANT IMPERSONATE ON NAMESPACE sales TO USER ada", ll.InvalidInputError),
        ("GRANT FLY ON LAKE TO USER ada", ll.InvalidInputError),
        ("GRANT READ ON LAKE TO ada", ll.InvalidInputError),
        ("GRANT READ ON LAKE TO USER ''", ll.InvalidInputError),
        ("GRANT READ ON LAKE TO USER ada WITH GRANT OPTION", ll.InvalidInputError),
        ("GRANT READ ON NAMESPACE 'a..b' TO USER ada", ll.InvalidInputError),
        ("GRANT GROUP crew TO GROUP other", ll.InvalidInputError),
        ("BEGIN; GRANT READ ON LAKE TO USER ada; COMMIT", ll.InvalidInputError),
        ("REVOKE READ ON LAKE FROM USER bob, USER Bob", ll.NotFoundError),
    ],
)
def test_a_bad_statement_changes_no_grant(
    lake: ll.Lake, table: ll.Table, statement: str, error: type[Exception]
) -> None:
    lake.grant("read", whole_lake=True, users="bob")
    with pytest.raises(error):
        lake.sql(statement)
    assert [it.grantee for it in lake.grants()] == ["bob"]


def test_no_grant_is_on_the_whole_lake_by_omission(lake: ll.Lake) -> None:
    with pytest.raises(ll.InvalidInputError, match="what it is on"):
        lake.grant("read", users="ada")
    with pytest.raises(ll.InvalidInputError, match="a user or a group"):
        lake.grant("read", whole_lake=True)
    words = [command(), "--lake", lake.uri, "grant", "read", "--user", "ada"]
    assert subprocess.run(words, capture_output=True).returncode == 2
    assert lake.grants() == []


def test_a_backup_or_a_copy_has_the_grants_and_suspends_them(lake: ll.Lake, tmp_path: Path) -> None:
    def is_suspended(uri: object) -> bool:
        words = [command(), "--lake", str(uri), "grants"]
        return "suspended" in subprocess.run(words, capture_output=True, text=True).stderr

    lake.create_table("t", SCHEMA)
    lake.grant("read", tables="t", users="ada")
    lake.backup(tmp_path / "backup")
    shutil.copytree(lake.uri, tmp_path / "copy")
    assert not is_suspended(lake.uri)
    for place in tmp_path / "backup", tmp_path / "copy":
        assert ll.open(place).grants() == lake.grants()
        assert is_suspended(place)
        ll.open(place).confirm_grants()
        assert not is_suspended(place)
