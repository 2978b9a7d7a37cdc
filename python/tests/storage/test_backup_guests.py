"""A backup through an endpoint that it has not seen takes whatever only adds, and nothing else."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows


@pytest.fixture
def back_up(catalog, proxy, tmp_path):
    """Backs up through a new endpoint, a backup that has the table `t`."""
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    catalog.lake.backup(vault := tmp_path / "vault", storage_options={})

    def back_up():
        with ll.open(catalog.uri, proxy(lambda method, path, forward: forward())) as lake:
            lake.backup(vault, storage_options={})
        return ll.open(vault)

    return back_up


def test_a_column_that_went_with_an_append_stays(catalog, back_up, tmp_path):
    with catalog.load("t").transaction() as both:
        with both.update_schema() as update:
            update.delete_column("kg")
        both.append(rows(2).drop_columns("kg"))
    with pytest.raises(ll.UnavailableError, match="may be a replica"):
        back_up()
    assert ll.open(tmp_path / "vault").table("t").schema.names == SCHEMA.names


def test_new_columns_namespaces_and_views_are_copied(catalog, back_up):
    catalog.lake.table("t").append({"id": [2], "lb": [4.4]}, merge_schema=True)
    catalog.lake.sql("CREATE SCHEMA s; CREATE TABLE s.u AS SELECT 3 AS id")
    catalog.lake.sql("CREATE VIEW v AS SELECT id FROM t")
    assert ids(back_up().sql("SELECT * FROM v UNION ALL SELECT * FROM s.u")) == [1, 2, 3]
