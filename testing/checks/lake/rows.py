"""The rows that clients write, and their digests.

Each row carries the tag of the write that made it, so no two writes look alike. Lane 0 holds rows
that are changed by key, and lanes 1 and up hold appended ones. A write is a list of steps:

    ["append", lane, count]          ["drop", lane, tag]        removes the rows of an append
    ["put", low, count, n]           ["bump", low, count]       upserts keys; adds 1 to their n
    ["delete", low, count]           ["overwrite", low, count]  leaves the range's first half
    ["add", low, count, amount]      adds an amount to their n
    ["restore", version]             ["read", low, count]       a serializable transaction's read
    ["apply", low, count, n]         upserts keys, but deletes every second one
    ["remove", low, count]           deletes by key, and reads nothing
    ["retag", low, count]            upserts keys that have rows, and leaves out all but the tag
    ["clobber", lane, tag]           upserts a key of an append, with a `since` from before it
"""

import numpy as np

LANES = 16
COLUMNS = ["id", "tag", "n", "lane"]
EMPTY = (0, 0, 0)


def keyed(tag, low, count, n):
    return _rows(np.arange(low, low + count), tag, np.full(count, n), 0)


def appended(tag, lane, count):
    first = (lane << 40) + (tag % (1 << 20) << 20)
    return _rows(np.arange(first, first + count), tag, np.arange(count), lane)


def applied(tag, low, count, n):
    """Each key comes twice, and its first row says the opposite of its last."""
    first, last = keyed(tag, low, count, n + 1), keyed(tag, low, count, n)
    first["gone"], last["gone"] = kept_by_apply(count), ~kept_by_apply(count)
    return {column: np.concatenate([first[column], last[column]]) for column in last}


def kept_by_apply(count):
    return np.arange(count) % 2 == 0


def _rows(ids, tag, n, lane):
    return {"id": ids, "tag": np.full(len(ids), tag), "n": n, "lane": np.full(len(ids), lane)}


def kept_by_overwrite(count):
    return (count + 1) // 2


def in_range(low, count):
    return f"id >= {low} and id < {low + count}"


def of_append(tag, lane):
    return f"{in_range(appended(tag, lane, 1)['id'][0], 1 << 20)} and tag = {tag}"


def digest(rows):
    """(rows, sum of n, sum of the rows' hashes). Any wrong, missing or doubled row changes it."""
    mixed = np.zeros(len(rows["id"]), np.uint64)
    for column in COLUMNS:
        mixed = (mixed + np.asarray(rows[column]).astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return len(mixed), int(np.sum(rows["n"])), int(mixed.sum(dtype=np.uint64))


def plus(one, other, sign=1):
    count, total, hashes = (a + sign * b for a, b in zip(one, other, strict=True))
    return count, total, hashes % 2**64


def minus(one, other):
    return plus(one, other, -1)
