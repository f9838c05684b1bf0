"""The record: a directory with one append-only file of compressed blocks for each recording process.

A block has a line of JSON with events, followed by operations as columns of 32-bit integers. Times
are milliseconds since the start on the recorder's monotonic clock, rounded down, so one operation
precedes another only if its end is less than the other's start.
"""

import asyncio
import bisect
import itertools
import json
import lzma
import operator
import struct
from array import array
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

BLOCK_SECONDS = 30
BLOCK_HEADER = struct.Struct("<I")

READ, FINAL_READ, FIRST_SOURCE_WRITE, PROMOTED_SOURCE_WRITE = range(4)
SUCCEEDED, REFUSED, UNKNOWN = range(3)


class Operation(NamedTuple):
    """One transaction. The last three fields are the state that it has read; a write reads before it writes."""

    group: int
    site: int
    kind: int
    node: int
    start: int
    duration: int
    outcome: int
    write_id: int
    first_count: int
    promoted_count: int
    read_id: int


DURATION_COLUMN = Operation._fields.index("duration")


def encode_block(events: list[dict], operations: list[Operation]) -> bytes:
    """Stores each column's differences with the bytes transposed, which compresses to 2 to 3 bytes per operation."""
    values = array("i")
    for index, column in enumerate(zip(*sorted(operations))):
        values.extend(column if index == DURATION_COLUMN else map(operator.sub, column, (0, *column)))
    data = values.tobytes()
    block = lzma.compress(b"".join([json.dumps(events).encode(), b"\n", *(data[byte::4] for byte in range(4))]))
    return BLOCK_HEADER.pack(len(block)) + block


def decode_block(block: bytes) -> tuple[list[dict], list[array]]:
    line, _, transposed = lzma.decompress(block).partition(b"\n")
    value_count = len(transposed) // 4
    data = bytearray(len(transposed))
    for byte in range(4):
        data[byte::4] = transposed[byte * value_count:(byte + 1) * value_count]
    values = array("i", data)
    row_count = value_count // len(Operation._fields)
    columns = [values[index * row_count:(index + 1) * row_count] for index in range(len(Operation._fields))]
    return json.loads(line), [column if index == DURATION_COLUMN else array("i", itertools.accumulate(column))
                              for index, column in enumerate(columns)]


class RecordWriter:
    """Appends a block every BLOCK_SECONDS while its `async with` statement runs, and one at the end."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.events: list[dict] = []
        self.operations: list[Operation] = []

    def add_event(self, event_type: str, **fields) -> None:
        self.events.append({"type": event_type, **fields})

    async def __aenter__(self) -> "RecordWriter":
        self.closed = asyncio.get_running_loop().create_future()
        self.task = asyncio.create_task(self.write_blocks())
        return self

    async def __aexit__(self, *_) -> None:
        self.closed.set_result(None)
        await self.task

    async def write_blocks(self) -> None:
        with open(self.path, "xb") as file:
            while not self.closed.done() or self.events or self.operations:
                await asyncio.wait([self.closed], timeout=BLOCK_SECONDS)
                events, operations, self.events, self.operations = self.events, self.operations, [], []
                file.write(await asyncio.to_thread(encode_block, events, operations))
                file.flush()


class Record:
    """The contents of a record's directory. A file's incomplete last block is ignored."""

    def __init__(self, directory: Path) -> None:
        self.events: dict[str, list[dict]] = defaultdict(list)
        self.group_columns: dict[int, list[array]] = defaultdict(lambda: [array("i") for _ in Operation._fields])
        for path in sorted(directory.glob("*.blocks")):
            with open(path, "rb") as file:
                while len(header := file.read(BLOCK_HEADER.size)) == BLOCK_HEADER.size:
                    [length] = BLOCK_HEADER.unpack(header)
                    if len(block := file.read(length)) == length:
                        self.add_block(block)

    def add_block(self, block: bytes) -> None:
        events, columns = decode_block(block)
        for event in events:
            self.events[event["type"]].append(event)
        start = 0
        while start < len(groups := columns[0]):
            end = bisect.bisect_right(groups, groups[start], start)
            for target, column in zip(self.group_columns[groups[start]], columns):
                target.extend(column[start:end])
            start = end

    def list_operations(self, group: int) -> list[Operation]:
        """Returns the group's operations in the order of their starts."""
        return sorted(map(Operation._make, zip(*self.group_columns[group])), key=operator.attrgetter("start"))
