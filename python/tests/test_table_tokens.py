"""The catalog's tokens for some tables."""

import json

import pytest
import requests
from conftest import SCHEMA, ids, rows
from pyiceberg.exceptions import ForbiddenError

JOB = "this-token-is-for-two-tables"


def test_a_token_opens_its_own_tables_and_no_others(catalog, tmp_path):
    lake = catalog.lake
    for name in ("rates", "sales.orders", "wages", "next"):
        then = lake.create_table(name, SCHEMA).append(rows(1)).timestamp
    lake.snapshot().pin("audit")
    lake.rename_table("rates", "secret")
    lake.rename_table("next", "rates")
    grants = tmp_path / "tokens.json"
    grants.write_text(json.dumps([{"token": JOB, "read": ["rates"], "write": ["sales.orders"]}]))
    catalog.restart("--table-tokens", str(grants))
    job = catalog.pyiceberg(JOB)

    job.load_table("sales.orders").append(rows(2))
    assert ids(lake.table("sales.orders").scan()) == [1, 2]
    assert ids(job.load_table("default.rates").scan()) == [1]
    assert ids(job.load_table("sales.orders@pin-audit").scan()) == [1]
    assert ("default", "wages") in job.list_tables("default")
    for call in [
        lambda: job.load_table("default.wages"),
        lambda: job.load_table("default.rates@pin-audit"),
        lambda: job.load_table(("default", f"rates@{then.isoformat()}")),
        lambda: job.load_table("default.rates").append(rows(3)),
        lambda: job.drop_table("sales.orders"),
        lambda: job.rename_table("default.wages", "default.mine"),
        lambda: job.create_table("default.mine", SCHEMA),
        lambda: job.create_namespace("mine"),
    ]:
        with pytest.raises(ForbiddenError):
            call()

    def transact(*tables):
        update = {
            "requirements": [],
            "updates": [{"action": "set-properties", "updates": {"a": "b"}}],
        }
        names = [{"namespace": [namespace], "name": name} for namespace, name in tables]
        body = {"table-changes": [{"identifier": name, **update} for name in names]}
        url, headers = f"{catalog.url}/v1/transactions/commit", {"Authorization": f"Bearer {JOB}"}
        return requests.post(url, json=body, headers=headers).status_code

    assert transact(("sales", "orders"), ("default", "wages")) == 403
    assert transact(("sales", "orders")) == 204
    assert [lake.table(name).version() for name in ("rates", "sales.orders", "wages")] == [1, 3, 1]
