"""Adopting, importing and exporting files."""

import contextlib

import ledgerline as ll
import pyarrow.fs
import pytest
from adopt import put
from conftest import endpoint

from known_issues import known, values


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@known("its seal covers only its last 128 KiB")
def test_damage_to_a_file_adopted_by_its_end_gives_no_wrong_row(uri, proxy, source, monkeypatch):
    """Earlier releases adopted every file so."""
    monkeypatch.setenv("LEDGERLINE_ADOPT_ENDS_ONLY", "1")
    ids, is_damaged = range(10**12, 10**12 + 100_000), []
    good, bad = (it.to_bytes(8, "little") for it in (ids[500], ids[500] ^ 1 << 20))
    file = put(source / "a.parquet", {"id": ids}, compression="none", use_dictionary=False)

    def rot(method, path, forward):
        status, headers, body = forward()
        is_hit = is_damaged and path.endswith("/a.parquet")
        return status, headers, body.replace(good, bad) if is_hit else body

    options = proxy(rot)
    store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    with store.open_output_stream(f"{uri.removeprefix('s3://')}-old/a.parquet") as stream:
        stream.write(file.read_bytes())
    ll.open(uri, options).adopt("t", f"{uri}-old", trust_listing=True)
    is_damaged.append(True)
    with contextlib.suppress(ll.CorruptError):
        assert set(values(ll.open(uri, options, cache=0).table("t"), "id")) - set(ids) == set()
