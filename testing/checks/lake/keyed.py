"""Upserts of scattered keys, of several types. The other clients' keys are runs of integers."""

import random
import secrets
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pyarrow as pa

from .actors import Actor

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
# The types of a key's columns, and the key that a number stands for.
KINDS = {
    "int": ([pa.int32()], lambda n: (n * 9973,)),
    "long": ([pa.int64()], lambda n: (n << 45,)),
    "text": ([pa.string()], lambda n: ("zé\U0001f69a"[n % 3] * 70 + str(n),)),
    "bytes": ([pa.binary()], lambda n: (n.to_bytes(3, signed=True),)),
    "decimal": ([pa.decimal128(20, 2)], lambda n: (Decimal(n) / 100,)),
    "time": ([pa.timestamp("us", "UTC")], lambda n: (EPOCH + timedelta(seconds=n),)),
    "pair": ([pa.string(), pa.int64()], lambda n: (str(n % 7), n // 7)),
}
# At the largest, a commit's keys and dead rows are both too many for a segment.
SPANS = [10, 10, 300, 300, 5000, 5000, 150_000]


class Rekeyer(Actor):
    """Nobody else touches its table, so a plain map tells what a new handle must find."""

    pace = 2.0

    def turn(self):
        kind, span = random.choice(list(KINDS)), random.choice(SPANS)
        types = KINDS[kind][0]
        key = [f"key{n}" for n in range(len(types))]
        schema = pa.schema([*zip(key, types, strict=True), ("at", pa.int64()), ("n", pa.int64())])
        name, expected = f"race-{secrets.token_hex(6)}", {}
        table = self.client.lake.create_table(name, schema, key=key, retention=600, grace=600)
        for step in range(8):
            low, high = sorted(random.sample(range(-span // 2, span // 2), 2))
            low, high = (low, high) if step else (-span // 2, span // 4)
            numbers = random.sample(range(low, high), (high - low) // (4 if step else 1) or 1)
            write = table.upsert if step else table.append
            rows = [(*KINDS[kind][1](number), number, step) for number in numbers]
            write(pa.table(list(zip(*rows, strict=True)), schema=schema))
            expected |= dict.fromkeys(numbers, step)
            if random.random() < 0.4:
                table.compact(effort=random.choice(["background", "normal", "full"]))
            self._compare(name, kind, expected)
        self.client.lake.drop_table(name)

    def _compare(self, name, kind, expected):
        found = self.connect().lake.table(name).scan(columns=["at", "n"]).to_arrow().to_pydict()
        pairs = list(zip(found["at"], found["n"], strict=True))
        wrong = sorted(set(pairs) ^ expected.items())[:5]
        self.client.note(
            "own write",
            table=name,
            kind=kind,
            wrote=[len(expected), []],
            digest=[len(pairs), wrong],
        )
