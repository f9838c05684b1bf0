"""The keys and transactions of the check.

A key group is a hash and one of two strings, all in one slot. Every write has an identifier that is
unique in its group. It reads the whole group, increments a counter in the hash, stores its
identifier in the hash and in one string, and deletes the other string. So every reply names its
position in the group's history, a later write cannot hide a lost one, and the key count is constant.
"""

import binascii
import hashlib
import itertools
from typing import NamedTuple

SLOT_COUNT = 16384
GROUPS_PER_PARTITION = 4
KEYS_PER_GROUP = 2
COUNTER_FIELDS = (b"before-promotion", b"after-promotion")


class State(NamedTuple):
    """The numbers of writes that the first and the promoted source have applied, and the last write."""

    first_count: int = 0
    promoted_count: int = 0
    write_id: int = 0


class KeyGroup:
    """Group `index` is in partition `index % partition_count`. The first group of each partition is hot."""

    def __init__(self, prefix: str, index: int, partition_count: int) -> None:
        self.index = index
        self.partition = index % partition_count
        self.is_hot = index < partition_count
        tags = (f"{index}.{attempt}".encode() for attempt in itertools.count())
        tag = next(tag for tag in tags
                   if binascii.crc_hqx(tag, 0) % SLOT_COUNT * partition_count // SLOT_COUNT == self.partition)
        self.hash_key = b"%s:{%s}" % (prefix.encode(), tag)
        self.string_keys = (self.hash_key + b":0", self.hash_key + b":1")
        self.padding = hashlib.sha512(self.hash_key).hexdigest().encode()
        self.read_commands = [(b"HMGET", self.hash_key, *COUNTER_FIELDS, b"id"), (b"MGET", *self.string_keys)]
        self.write_ids = itertools.count(1)

    def create_strings(self, write_id: int) -> list[bytes | None]:
        """Returns both strings after a write. Two of three writes patch a value, and the third moves it."""
        strings = [None, None]
        strings[write_id // 3 % 2] = b"%s:%d:%s" % (self.padding, write_id, self.hash_key)
        return strings

    def create_write_commands(self, write_id: int, is_promoted: bool) -> list[tuple]:
        return [
            *self.read_commands,
            (b"HINCRBY", self.hash_key, COUNTER_FIELDS[is_promoted], b"1"),
            (b"HSET", self.hash_key, b"id", b"%d" % write_id),
            *((b"SET", key, value) if value else (b"DEL", key)
              for key, value in zip(self.string_keys, self.create_strings(write_id)))]

    def decode_state(self, replies: list) -> State | None:
        """Returns the state that a transaction has read, or None if no sequence of whole writes produces it."""
        try:
            state = State(*(int(field or 0) for field in replies[0]))
            expected_strings = self.create_strings(state.write_id) if any(state) else [None, None]
            return state if replies[1] == expected_strings and min(state) >= 0 and max(state) < 1 << 30 else None
        except (IndexError, TypeError, ValueError):
            return None
