"""Columns that an upsert or an `apply` leaves out."""

import random
from concurrent.futures import ThreadPoolExecutor
from uuid import UUID

import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pytest
from conftest import rows

PLACE = pa.struct([("x", pa.int64()), ("y", pa.int64())])
PLACE_WITH_X = pa.struct([pa.field("x", pa.int64(), nullable=False), ("y", pa.int64())])


def held(table):
    return sorted(tuple(row.values()) for row in table.scan().to_arrow().to_pylist())


def keyed(lake, *fields, **options):
    return lake.create_table("t", pa.schema([("id", pa.int64()), *fields]), key=["id"], **options)


def test_a_column_that_is_left_out_keeps_its_value_and_a_given_null_is_stored(table):
    table.append(rows(1, 2))
    assert table.upsert({"id": [1, 3], "kg": [None, 5]}).version == 2
    assert held(table) == [(1, "oslo", None), (2, "oslo", 20), (3, None, 5)]
    changes = table.changes(1).to_arrow().select(["id", "_change_type", "depot"]).to_pylist()
    assert sorted(tuple(row.values()) for row in changes) == [
        (1, "update_postimage", "oslo"),
        (1, "update_preimage", "oslo"),
        (3, "insert", None),
    ]


def test_missing_null_asks_for_whole_rows(lake, table):
    table.append(rows(1, 2, 3))
    table.upsert({"id": [1]}, missing="null")
    table.apply([{"id": 2}, {"id": 4, "kg": 1}], missing="null")
    with lake.transaction() as transaction:
        transaction.table(table).upsert({"id": [3]}, missing="null")
    assert held(table) == [(1, None, None), (2, None, None), (3, None, None), (4, None, 1)]
    with pytest.raises(ll.InvalidInputError, match='"keep" or "null"'):
        table.upsert({"id": [1]}, missing=None)


def test_insert_or_replace_keeps_the_columns_that_it_does_not_list(lake, table):
    table.append(rows(1))
    lake.sql("INSERT OR REPLACE INTO shipments (kg, id) VALUES (7, 1), (8, 2)")
    assert held(table) == [(1, "oslo", 7), (2, None, 8)]


def test_each_dict_and_each_batch_leaves_out_its_own_columns(table):
    table.append(rows(1, 2, 3, 4))
    table.upsert([{"id": 1, "kg": 1}, {"id": 2, "depot": None}])
    table.upsert(iter([pa.table({"id": [3], "kg": [3]}), pa.table({"depot": ["rome"], "id": [4]})]))
    assert held(table) == [(1, "oslo", 1), (2, None, 20), (3, "oslo", 3), (4, "rome", 40)]


def test_in_apply_a_row_keeps_what_the_earlier_rows_and_deletes_of_its_key_have_left(table):
    table.append(rows(1, 2, 3))
    changes = [{"id": 1, "depot": "rome"}, {"id": 2, "gone": True}, {"id": 3, "kg": 3}]
    changes += [{"id": 1, "kg": 1}, {"id": 2, "kg": 2}, {"id": 3, "gone": True}]
    table.apply([{"gone": False} | change for change in changes], deleted="gone")
    assert held(table) == [(1, "rome", 1), (2, None, 2)]


def test_apply_inserts_a_key_and_then_changes_its_columns_one_by_one(folder, lake):
    table = keyed(lake, pa.field("kg", pa.int64(), False))
    table.upsert({"id": [1], "kg": [1]})
    ll.open(folder).table("t").add_column(pa.field("note", pa.string()))
    table.apply([{"id": 2, "kg": 2, "note": "new"}, {"id": 2, "note": "sent"}, {"id": 2, "kg": 3}])
    assert held(table) == [(1, 1, None), (2, 3, "sent")]


@pytest.mark.parametrize("seed", range(20))
def test_apply_has_the_effect_of_its_rows_one_by_one(lake, seed):
    dice, model = random.Random(seed), {}
    table = keyed(lake, ("a", pa.int64()), ("b", pa.int64()), ("at", PLACE))

    def change():
        id, n = dice.randrange(4), dice.randrange(99)
        if dice.random() < 0.15:
            model.pop(id, None)
            return {"id": id, "gone": True}
        values = {
            "a": n,
            "b": dice.choice([n, None]),
            "at": dice.choice([{"x": n}, {"y": n}, None]),
        }
        given = dict(dice.sample(list(values.items()), dice.randrange(4)))
        old = model.get(id, {"id": id, "a": None, "b": None, "at": None})
        model[id] = old | given
        if given.get("at"):
            model[id]["at"] = (old["at"] or dict.fromkeys("xy")) | given["at"]
        return {"id": id, "gone": False} | given

    def changes():
        return iter([[change() for _ in range(dice.randint(1, 6))] for _ in range(3)])

    for way in dice.choices(["alone", "blind", "after a read"], k=5):
        if way == "alone":
            table.apply(changes(), deleted="gone")
        else:
            with lake.transaction() as transaction:
                if way == "after a read":
                    held(transaction.table(table))
                transaction.table(table).apply(changes(), deleted="gone")
        assert held(table) == sorted(tuple(row.values()) for row in model.values())
    assert table.version() == 5
    table.verify()


def test_a_column_that_is_added_and_filled_during_an_upsert_keeps_its_values(folder, table):
    def stream():
        yield rows(1, depot="rome")
        other = ll.open(folder).table(table.name)
        other.add_column(pa.field("note", pa.string()))
        other.update({"note": "'fragile'"})

    table.upsert(rows(1))
    table.upsert(stream())
    assert held(table) == [(1, "rome", 10, "fragile")]


@pytest.mark.parametrize("form", [list, pd.DataFrame, lambda it: pd.DataFrame(it).to_dict("list")])
def test_a_field_that_a_struct_leaves_out_keeps_its_value(lake, form):
    table = keyed(lake, ("at", PLACE))
    table.append({"id": [1, 2, 3, 4, 5], "at": [{"x": 1, "y": 2}] * 4 + [None]})
    given = [{"x": 7}, {"y": None}, None, {}, {"x": 7}, {"y": 8}]
    table.upsert(form([{"id": id, "at": at} for id, at in enumerate(given, 1)]))
    places = [at and tuple(at.values()) for _, at in held(table)]
    assert places == [(7, 2), (1, None), None, (1, 2), (7, None), (None, 8)]


def test_a_list_of_structs_is_kept_or_replaced_whole(lake):
    table = keyed(lake, ("route", pa.list_(PLACE)))
    table.append({"id": [1, 2], "route": [[{"x": 1, "y": 2}]] * 2})
    table.upsert([{"id": 1}, {"id": 2, "route": [{"x": 7}]}])
    assert held(table) == [(1, [{"x": 1, "y": 2}]), (2, [{"x": 7, "y": None}])]


def test_a_required_column_may_be_left_out_only_for_keys_that_have_a_value_there(lake):
    place = pa.struct([("x", pa.int64()), pa.field("y", pa.int64(), False)])
    table = keyed(lake, pa.field("kg", pa.int64(), False), ("at", place))
    table.append({"id": [1, 2], "kg": [10, 20], "at": [{"x": 1, "y": 2}, None]})
    table.upsert({"id": [1], "at": [{"x": 7}]})
    with lake.transaction() as transaction:
        for bad in [{"id": 3}, {"id": 2, "at": {"x": 7}}, {"id": 2, "kg": None}]:
            for target in (table, transaction.table(table)):
                with pytest.raises(ll.InvalidInputError):
                    target.upsert([{"id": 1}, bad])
        transaction.table(table).upsert({"id": [2], "at": [{"y": 8}]})
        table.update({"kg": "kg + 1"})
    assert held(table) == [(1, 11, {"x": 7, "y": 2}), (2, 21, {"x": None, "y": 8})]
    table.verify()


def test_apply_keeps_the_row_that_gave_a_struct_its_required_field(lake):
    table = keyed(lake, ("at", PLACE_WITH_X))
    places = [None, {"x": 1, "y": 1}, {"y": 2}, {"x": 3}]
    table.apply([{"id": 1, "at": at} for at in places])
    assert held(table) == [(1, {"x": 3, "y": 2})]


@pytest.mark.parametrize("way", ["alone", "in a transaction", "in two calls"])
def test_a_required_field_is_kept_through_a_row_that_leaves_out_its_struct(lake, way):
    table = keyed(lake, ("a", pa.int64()), ("at", PLACE_WITH_X))
    table.upsert([{"id": 1, "at": {"x": 7}}])
    changes = [{"id": 1, "a": 1}, {"id": 1, "at": {"y": 2}}]
    if way == "alone":
        table.apply(changes)
    else:
        with lake.transaction() as transaction:
            for batch in [changes] if way == "in a transaction" else [changes[:1], changes[1:]]:
                transaction.table(table).apply(batch)
    assert held(table) == [(1, 1, {"x": 7, "y": 2})]


def test_a_null_struct_clears_a_field_that_the_handle_has_not_seen(tmp_path):
    with ll.open(tmp_path, create=True) as lake, ll.open(tmp_path) as other:
        table = keyed(lake, ("at", pa.struct([("x", pa.int64())])))
        table.upsert([{"id": 1, "at": {"x": 1}}])
        other.table("t").upsert([{"id": 1, "at": {"y": 77}}], merge_schema=True)
        table.apply([{"id": 1, "at": None}, {"id": 1, "at": {"x": 2}}])
        assert held(table) == [(1, {"x": 2, "y": None})]


@pytest.mark.parametrize(
    "encode",
    [
        lambda values: pa.DictionaryArray.from_arrays([0], values),
        lambda values: pa.RunEndEncodedArray.from_arrays([1], values),
    ],
)
def test_apply_keeps_the_fields_of_encoded_structs(lake, encode):
    table = keyed(lake, ("at", PLACE))
    table.apply(pa.record_batch({"id": [1], "at": encode(pa.array([{it: 5}]))}) for it in "xy")
    assert held(table) == [(1, {"x": 5, "y": 5})]


def test_a_row_stays_in_its_partition_if_that_column_is_left_out(lake):
    table = keyed(lake, ("depot", pa.string()), ("kg", pa.int64()), partition_by=["depot"])
    table.append({"id": [1, 2], "depot": ["oslo", "rome"]})
    table.upsert({"id": [1, 2, 3], "kg": [1, 2, 3]})
    for where, kg in [("depot = 'rome'", 2), ("depot IS NULL", 3)]:
        assert table.scan(where=where).to_arrow()["kg"].to_pylist() == [kg]


def test_a_stale_handle_keeps_columns_that_were_renamed_reused_or_restored(folder, table):
    table.upsert(rows(1))
    other = ll.open(folder).table(table.name)
    other.rename_column("depot", "city")
    before = table.upsert({"id": [1], "kg": [1]}).version
    assert held(other) == [(1, "oslo", 1)]
    other.drop_column("city")
    other.add_column(pa.field("city", pa.string()))
    other.update({"city": "'rome'"})
    table.upsert({"id": [1], "city": [None]})
    assert held(other) == [(1, 1, None)]
    other.restore(before)
    table.upsert({"id": [1], "kg": [3]})
    assert held(other) == [(1, "oslo", 3)]


def test_an_upsert_that_keeps_values_is_replayed_once_and_obeys_since(table):
    table.append(rows(1))
    first = table.upsert({"id": [1], "kg": [1]}, writer="feed", sequence=1, since=1)
    table.update({"depot": "'rome'", "kg": 2})
    again = table.upsert({"id": [1], "kg": [1]}, writer="feed", sequence=1, since=1)
    assert (again.version, again.replayed) == (first.version, True)
    with pytest.raises(ll.ConflictError):
        table.upsert({"id": [1], "kg": [3]}, since=first.version)
    assert held(table) == [(1, "rome", 2)]


@pytest.mark.parametrize("reads", [False, True])
def test_a_transaction_is_refused_for_the_values_that_it_keeps_only_if_it_read(lake, table, reads):
    table.append(rows(1))
    transaction = lake.transaction()
    transaction.table(keyed(lake)).append({"id": [1]})
    transaction.table(table).upsert({"id": [1], "kg": [1]})
    assert not reads or held(transaction.table(table)) == [(1, "oslo", 1)]
    table.upsert(rows(1, depot="rome"))
    if reads:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
    else:
        transaction.commit()
    assert held(table) == [(1, "rome", 10 if reads else 1)]


@pytest.mark.parametrize("seed", range(20))
def test_random_transactions_of_partial_rows_agree_with_plain_dicts(lake, seed):
    dice, model = random.Random(seed), {}
    table = keyed(lake, *[(name, pa.int64()) for name in "abc"])

    def expected():
        return sorted((id, *map(row.get, "abc")) for id, row in model.items())

    for _ in range(4):
        with lake.transaction() as transaction:
            target = transaction.table(table)
            for _ in range(dice.randint(1, 6)):
                id, roll = dice.randrange(3), dice.random()
                row = {"id": id} | {name: dice.randrange(99) for name in dice.sample("abc", 1)}
                if roll < 0.15:
                    target.delete(keys=[row])
                    model.pop(id, None)
                elif roll < 0.25:
                    assert held(target) == expected()
                elif roll < 0.45 and id not in model:
                    target.append([row])
                    model[id] = row
                else:
                    dice.choice([target.upsert, target.apply])([row])
                    model[id] = model.get(id, {}) | row
        assert held(table) == expected()


def test_writers_of_different_columns_of_the_same_keys_all_land(folder, lake):
    names = "abcd"
    table = keyed(lake, *[(name, pa.int64()) for name in names])

    def write(name):
        own = ll.open(folder).table("t")
        return [(own.upsert({"id": [1, 2], name: [n, n]}).version, name, n) for n in range(8)]

    with ThreadPoolExecutor(len(names)) as pool:
        saved = sorted(commit for commits in pool.map(write, names) for commit in commits)
    row = dict.fromkeys(names)
    for version, name, n in saved:
        row[name] = n
        assert held(table.at(version)) == [(id, *row.values()) for id in (1, 2)]
    assert table.version() == len(saved)


def test_an_input_and_old_rows_too_large_to_hold_at_once_are_combined(lake):
    table = keyed(lake, ("old", pa.string()), ("new", pa.string()))

    def batches(column, ids):
        for at in range(0, len(ids), 100):
            some = ids[at : at + 100]
            yield pa.table({"id": some, column: [f"{column}{id:5}" * 12_500 for id in some]})

    table.append(batches("old", range(900)))
    table.apply(batches("new", [*range(999, -1, -1), 999, 899]))
    table.upsert({"id": range(1000)})
    found = lake.sql("SELECT id, left(old, 8) AS old, left(new, 8) AS new FROM t ORDER BY id")
    assert found.to_arrow().to_pylist() == [
        {"id": id, "old": f"old{id:5}" if id < 900 else None, "new": f"new{id:5}"}
        for id in range(1000)
    ]


def test_kept_values_of_uuids_maps_and_fixed_lists_come_back_unchanged(lake):
    inner = pa.struct([("tag", pa.uuid()), ("pair", pa.list_(pa.int8(), 2)), ("n", pa.int64())])
    columns = [("id", pa.uuid()), ("sizes", pa.map_(pa.string(), pa.int64())), ("inner", inner)]
    table, ids = lake.create_table("t", pa.schema(columns), key=["id"]), [UUID(int=1), UUID(int=2)]
    sizes = pa.array([[("a", 1)]] * 2, columns[1][1])
    table.append({"id": ids, "sizes": sizes, "inner": [{"tag": id, "pair": [3, 4]} for id in ids]})
    table.upsert([{"id": ids[0], "inner": {"n": 7}}, {"id": ids[1], "sizes": None}])
    assert held(table) == [
        (ids[0], [("a", 1)], {"tag": ids[0], "pair": [3, 4], "n": 7}),
        (ids[1], None, {"tag": ids[1], "pair": [3, 4], "n": None}),
    ]
