"""An object that is overwritten by another of its table is damaged, however sound its bytes."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows


def is_named(folder, path):
    for read in (lambda lake: ids(lake.table("t").scan()), lambda lake: lake.verify()):
        with pytest.raises(ll.CorruptError, match=f"{path.name}.*taken its place"):
            read(ll.open(folder))


def test_a_data_file_in_the_place_of_another(folder):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, properties=UPLOADING)
        table.append(rows(1))
        table.append(rows(2))
    first, second = folder.glob("tables/*/data/*/*")
    assert first.stat().st_size == second.stat().st_size
    shutil.copyfile(first, second)
    is_named(folder, second)


@pytest.mark.parametrize("write", ["by key", "by condition"])
def test_a_set_in_the_place_of_another(folder, write):
    count, sets = 300_000, []
    with ll.open(folder) as lake:
        key = ["id"] if write == "by key" else None
        table = lake.create_table("t", SCHEMA, key=key, properties=UPLOADING)
        table.append(rows(*range(count)))
        for rest in 0, 1:
            if write == "by key":
                table.delete(keys={"id": range(rest, count, 100)})
            else:
                table.delete(f"id % 5 = {rest}")
            [new] = set(folder.glob("tables/*/sets/*/*")) - set(sets)
            sets.append(new)
    shutil.copyfile(*sets)
    is_named(folder, sets[1])


def test_a_witness_in_the_place_of_another(lake, table, folder):
    table.append(rows(1))
    lake.close()
    *_, first, second = sorted(folder.glob("tables/*/ends/*/*"), key=lambda file: file.name)
    shutil.copyfile(first, second)
    with pytest.raises(ll.CorruptError, match=f"ends/.*{second.name}.*damaged"):
        ll.open(folder).verify()
