"""Tests scripts/check-history with a valid history, and with one doctored copy for each kind of violation."""

import asyncio
import binascii
import random
import sys
import tempfile
import unittest
from datetime import datetime, timezone
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

sys.path.insert(0, str(Path(__file__).resolve().parents[4] / "scripts"))

from history_check.client import MAX_HANDSHAKE_COUNT, ConnectError, ErrorReply, Node, parse_reply
from history_check.load import send_transaction
from history_check.record_file import (BLOCK_HEADER, FINAL_READ, FIRST_SOURCE_WRITE, PROMOTED_SOURCE_WRITE, READ,
                                       REFUSED, SUCCEEDED, UNKNOWN, Operation, Record, decode_block, encode_block)
from history_check.report import create_report, format_report
from history_check.timeline import Timeline
from history_check.workload import GROUPS_PER_PARTITION, KeyGroup, State

SITES = ["site-a", "site-b", "site-c"]
SITE_A, SITE_B, SITE_C = range(3)
UNIX_OFFSET = 1_800_000_000


def format_time(millis: int) -> str:
    return datetime.fromtimestamp(UNIX_OFFSET + millis / 1000, timezone.utc).isoformat()


def create_read(site: int, start: int, state: tuple, kind: int = READ) -> Operation:
    return Operation(0, site, kind, site, start, 5, SUCCEEDED, 0, *state)


def create_write(site: int, start: int, write_id: int, state: tuple = State(), outcome: int = SUCCEEDED) -> Operation:
    kind = FIRST_SOURCE_WRITE if site == SITE_A else PROMOTED_SOURCE_WRITE
    return Operation(0, site, kind, site, start, 5, outcome, write_id, *state)


def create_status(site: int, start: int, source: int, sink: int, lag_millis: int) -> dict:
    claim = {"site": sink, "state": "streaming", "lag": lag_millis / 1000,
             "complete_through": UNIX_OFFSET + (start - lag_millis) / 1000}
    return {"type": "status", "node": site, "start": start, "end": start + 5, "unix_offset": UNIX_OFFSET,
            "is_source": site == source, "source": SITES[source], "sinks": [claim]}


def create_promotion_report(start: int, end: int = 30_000, is_fenced: bool = False) -> dict:
    return {"lossless": False,
            "loss_window": {"start": format_time(start), "end": format_time(end), "source_fenced": is_fenced}}


class HistoryTest(unittest.TestCase):
    """Write 2 is refused, 3 takes effect without a reply, 4 never does, and 6 is lost with site-a."""

    def setUp(self) -> None:
        self.operations = {
            "write 1": create_write(SITE_A, 1000, 1),
            "write 2": create_write(SITE_A, 2000, 2, outcome=REFUSED),
            "write 3": create_write(SITE_A, 3000, 3, outcome=UNKNOWN),
            "write 4": create_write(SITE_A, 3500, 4, outcome=UNKNOWN),
            "source read": create_read(SITE_A, 4000, (2, 0, 3)),
            "first sink read": create_read(SITE_C, 4100, (1, 0, 1)),
            "write 5": create_write(SITE_A, 5000, 5, (2, 0, 3)),
            "second sink read": create_read(SITE_C, 7000, (3, 0, 5)),
            "write 6": create_write(SITE_A, 19_900, 6, (3, 0, 5)),
            "write 7": create_write(SITE_A, 20_100, 7, outcome=REFUSED),
            "write 8": create_write(SITE_B, 31_000, 8, (3, 0, 5)),
            "promoted read": create_read(SITE_B, 32_000, (3, 1, 8)),
            "final source read": create_read(SITE_B, 41_000, (3, 1, 8), FINAL_READ),
            "final sink read": create_read(SITE_C, 41_000, (3, 1, 8), FINAL_READ),
        }
        self.events = {
            "start": {"type": "start", "unix_offset": UNIX_OFFSET, "sites": SITES, "partition_count": 1, "source": 0,
                      "nodes": [{"name": f"{name}-1", "site": site, "zone": "z1"} for site, name in enumerate(SITES)],
                      "process_count": 1, "interval_seconds": 1},
            "source status": create_status(SITE_A, 4000, SITE_A, SITE_C, 200),
            "sink status": create_status(SITE_C, 6000, SITE_A, SITE_C, 1500),
            "node down": {"type": "node_down", "node": SITE_A, "time": 20_000},
            "last status as a sink": create_status(SITE_B, 30_000, SITE_A, SITE_B, 10_200),
            "source change": {"type": "source_change", "site": SITE_B, "time": 30_500},
            "report": {"type": "promotion_report", "time": 30_500, "report": create_promotion_report(19_800)},
            "promoted status": create_status(SITE_B, 35_000, SITE_B, SITE_C, 200),
            "stop": {"type": "stop", "time": 40_000, "sites": [SITE_B, SITE_C]},
            "load end": {"type": "load_end", "error_counts": {}},
        }
        self.valid_operations = list(self.operations.values())

    def verify_record(self, promotion_report: dict | None = None, suffix: bytes = b"") -> dict:
        """Group 0 has `self.operations`, and the others the valid history."""
        operations = list(self.operations.values()) + [
            operation._replace(group=group)
            for group in range(1, GROUPS_PER_PARTITION) for operation in self.valid_operations]
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "all.blocks").write_bytes(encode_block(list(self.events.values()), operations) + suffix)
            record = Record(Path(directory))
        report = create_report(record, Timeline(record.events, 0.1, promotion_report), UNIX_OFFSET + 29)
        self.assertIn(report["verdict"], format_report(report))
        return report

    def assert_violated(self, *expected_checks: str, promotion_report: dict | None = None) -> None:
        report = self.verify_record(promotion_report)
        self.assertCountEqual(
            [name for name, check in report["checks"].items() if check["violation_count"]], expected_checks)
        self.assertEqual(report["verdict"], "failed" if expected_checks else "passed")

    def test_passes_valid_history_and_reports_its_figures(self) -> None:
        report = self.verify_record()
        self.assertEqual(report["verdict"], "passed")
        self.assertEqual(len(report["checks"]), 9)
        self.assertEqual([phase["description"] for phase in report["phases"]],
                         ["start", "nodes down: 1 of site-a z1", "site-b promoted"])
        self.assertEqual([phase["longest_wait_seconds"]["writes"]["last"] for phase in report["phases"]],
                         [3.005, 10.905, 0.005])
        self.assertEqual(report["promotion"]["first_write_seconds"]["last"], 2.005)
        self.assertEqual(report["promotion"]["lost_write_count"], GROUPS_PER_PARTITION)

    def test_accepts_stale_read_that_overlaps_the_write(self) -> None:
        self.operations["overlapping read"] = create_read(SITE_A, 5005, (2, 0, 3))
        self.assert_violated()

    def test_detects_stale_read_at_the_source(self) -> None:
        self.operations["stale read"] = create_read(SITE_A, 5006, (2, 0, 3))
        self.assert_violated("linearizable_source")

    def test_detects_read_that_goes_back_before_an_unanswered_write(self) -> None:
        self.operations["stale read"] = create_read(SITE_A, 4500, (1, 0, 1))
        self.assert_violated("linearizable_source")

    def test_detects_stale_read_at_the_promoted_site(self) -> None:
        self.operations["promoted read"] = create_read(SITE_B, 32_000, (3, 0, 5))
        self.assert_violated("linearizable_source")

    def test_detects_lost_write_that_the_next_one_overwrites(self) -> None:
        self.operations["write 9"] = create_write(SITE_A, 19_950, 9, (3, 0, 5))
        self.assert_violated("durable_writes")

    def test_detects_lost_last_write(self) -> None:
        self.operations["write 9"] = create_write(SITE_B, 39_000, 9, (3, 1, 8))
        self.assert_violated("durable_writes")

    def test_detects_sink_read_that_goes_back(self) -> None:
        self.operations["stale read"] = create_read(SITE_C, 7100, (2, 0, 3))
        self.assert_violated("monotonic_sink_reads")

    def test_detects_refused_write_that_takes_effect(self) -> None:
        self.operations["write 3"] = create_write(SITE_A, 3000, 3, outcome=REFUSED)
        self.assert_violated("only_written_values")

    def test_detects_invented_write(self) -> None:
        self.operations["first sink read"] = create_read(SITE_C, 4100, (1, 0, 99))
        self.assert_violated("only_written_values")

    def test_detects_read_of_a_write_before_it_was_sent(self) -> None:
        self.operations["first sink read"] = create_read(SITE_C, 4100, (3, 0, 5))
        self.assert_violated("only_written_values")

    def test_detects_write_that_is_applied_twice(self) -> None:
        self.operations["repeated write"] = create_read(SITE_A, 19_950, (5, 0, 6))
        self.assert_violated("only_written_values")

    def test_detects_two_writes_with_one_version(self) -> None:
        self.operations["first sink read"] = create_read(SITE_C, 4100, (2, 0, 4))
        self.assert_violated("only_written_values")

    def test_detects_more_increments_than_writes(self) -> None:
        self.operations["write 9"] = create_write(SITE_B, 33_000, 9, outcome=UNKNOWN)
        self.operations["final source read"] = create_read(SITE_B, 41_000, (3, 3, 9), FINAL_READ)
        self.operations["final sink read"] = create_read(SITE_C, 41_000, (3, 3, 9), FINAL_READ)
        self.assert_violated("only_written_values")

    def test_detects_lost_write_that_returns_after_the_promotion(self) -> None:
        self.operations["write 9"] = create_write(SITE_B, 33_000, 9, outcome=UNKNOWN)
        self.operations["final source read"] = create_read(SITE_B, 41_000, (4, 2, 9), FINAL_READ)
        self.operations["final sink read"] = create_read(SITE_C, 41_000, (4, 2, 9), FINAL_READ)
        self.assert_violated("only_written_values")

    def test_detects_partial_transaction(self) -> None:
        self.events["reply"] = {"type": "invalid_reply", "group": 0, "node": "site-c-1", "time": 1, "reply": "[]"}
        self.assert_violated("whole_transactions")

    def test_detects_understated_lag_at_either_end_and_after_the_promotion(self) -> None:
        for site, start, source, state in [(SITE_A, 6000, SITE_A, (2, 0, 3)), (SITE_C, 6000, SITE_A, (2, 0, 3)),
                                           (SITE_B, 32_000, SITE_B, (3, 0, 5))]:
            with self.subTest(site=site):
                self.operations["stale read"] = create_read(SITE_C, start + 100, state)
                self.assert_violated()
                self.events["false status"] = create_status(site, start, source, SITE_C, 800)
                self.assert_violated("lag_never_understated")
                del self.events["false status"]

    def test_detects_either_understated_field_alone(self) -> None:
        self.operations["stale read"] = create_read(SITE_C, 6100, (2, 0, 3))
        for field, value in [("lag", 0.8), ("complete_through", UNIX_OFFSET + 5.2)]:
            with self.subTest(field=field):
                self.events["sink status"] = create_status(SITE_C, 6000, SITE_A, SITE_C, 1500)
                self.events["sink status"]["sinks"][0][field] = value
                self.assert_violated("lag_never_understated")

    def test_detects_loss_outside_the_window(self) -> None:
        for name, report in {"before": create_promotion_report(20_100),
                             "after": create_promotion_report(19_000, 19_700, is_fenced=True),
                             "lossless": create_promotion_report(19_800) | {"lossless": True}}.items():
            with self.subTest(name):
                self.events["report"]["report"] = report
                self.assert_violated("loss_within_window")

    def test_accepts_loss_after_a_provisional_end(self) -> None:
        self.events["report"]["report"] = create_promotion_report(19_000, 19_700)
        self.assert_violated()

    def test_detects_loss_without_a_report(self) -> None:
        del self.events["report"]
        self.assert_violated("loss_within_window")

    def test_detects_loss_before_the_window_of_its_partition(self) -> None:
        window = create_promotion_report(20_100)["loss_window"] | {"partition": 0}
        self.assert_violated(
            "loss_within_window", promotion_report=create_promotion_report(19_800) | {"partitions": [window]})

    def test_detects_promotion_that_lacks_what_a_sink_has_shown(self) -> None:
        self.operations["sink read ahead"] = create_read(SITE_C, 25_000, (4, 0, 6))
        self.assert_violated("promotion_keeps_shown_writes")

    def test_detects_diverged_reply(self) -> None:
        self.events["reply"] = {"type": "invalid_reply", "group": 0, "node": "n", "time": 1, "reply": "'DIVERGED key'"}
        self.assert_violated("promotion_keeps_shown_writes")

    def test_lets_former_source_take_back_only_its_lost_writes(self) -> None:
        self.operations["rejoined read"] = create_read(SITE_A, 30_800, (3, 0, 5))
        self.assert_violated()
        self.operations["rejoined read"] = create_read(SITE_A, 30_800, (2, 0, 3))
        self.assert_violated("monotonic_sink_reads")

    def test_detects_replica_that_does_not_converge(self) -> None:
        self.operations["write 9"] = create_write(SITE_B, 39_000, 9, (3, 1, 8))
        self.operations["final source read"] = create_read(SITE_B, 41_000, (3, 2, 9), FINAL_READ)
        self.assert_violated("convergence")

    def test_detects_site_that_does_not_answer_at_the_end(self) -> None:
        del self.operations["final sink read"]
        self.assert_violated("convergence")

    def test_does_not_pass_without_status_samples(self) -> None:
        self.events = {name: event for name, event in self.events.items() if event["type"] != "status"}
        self.assertEqual(self.verify_record()["verdict"], "incomplete")

    def test_reads_truncated_record_and_does_not_pass_it(self) -> None:
        del self.events["load end"]
        self.assertEqual(self.verify_record(suffix=encode_block([], [])[:-1])["verdict"], "incomplete")

    def test_refuses_second_change_of_the_source(self) -> None:
        self.events["second change"] = {"type": "source_change", "site": SITE_C, "time": 39_000}
        self.assertRaisesRegex(ValueError, "2 changes of the source", self.verify_record)


class WorkloadTest(unittest.TestCase):
    def test_places_groups_in_every_partition(self) -> None:
        for partition_count in (1, 24, 256):
            tags = [KeyGroup("p", index, partition_count).hash_key[3:-1] for index in range(partition_count)]
            self.assertEqual([binascii.crc_hqx(tag, 0) % 16384 * partition_count // 16384 for tag in tags],
                             list(range(partition_count)))

    def test_decodes_only_the_results_of_whole_writes(self) -> None:
        group = KeyGroup("p", 0, 1)
        fields, [_, value], [deleted_value, _] = [b"2", None, b"3"], group.create_strings(3), group.create_strings(2)
        self.assertEqual(group.decode_state([fields, [None, value]]), State(2, 0, 3))
        self.assertEqual(group.decode_state([[None] * 3, [None, None]]), State())
        for replies in ([fields, [deleted_value, value]], [fields, [deleted_value, None]], [fields, [None, None]],
                        [fields, group.create_strings(4)], [fields, [None, value[1:]]], [[None] * 3, [None, value]],
                        [[b"x", None, b"3"], [None, value]], []):
            self.assertIsNone(group.decode_state(replies), replies)


class ConnectionPoolTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        description = {"name": "a-1", "host": {"name": "unused", "base_port": 0, "zone": ""}}
        self.node = Node(SimpleNamespace(nodes=[]), 0, description)
        self.handshakes: asyncio.Queue[asyncio.Future] = asyncio.Queue()
        self.node.connect = self.start_handshake

    def start_handshake(self, _: float) -> asyncio.Future:
        handshake = asyncio.get_running_loop().create_future()
        self.handshakes.put_nowait(handshake)
        return handshake

    def send_requests(self, timeout_seconds: float) -> asyncio.Future:
        return asyncio.gather(*(self.node.send_commands([], timeout_seconds) for _ in range(100)),
                              return_exceptions=True)

    async def test_serves_all_waiting_requests_after_one_of_few_handshakes(self) -> None:
        requests = self.send_requests(60)
        handshake = await self.handshakes.get()
        self.assertEqual(1 + self.handshakes.qsize(), MAX_HANDSHAKE_COUNT)
        handshake.set_result(SimpleNamespace(is_open=True, send_commands=AsyncMock(return_value=[1])))
        self.assertEqual(await requests, [[1]] * 100)

    async def test_refuses_waiting_requests_after_a_failed_handshake(self) -> None:
        requests = self.send_requests(60)
        (await self.handshakes.get()).set_exception(ConnectError("refused"))
        self.assertEqual({repr(error) for error in await requests}, {"ConnectError('refused')"})

    async def test_refuses_waiting_requests_after_their_timeout(self) -> None:
        self.assertEqual({repr(error) for error in await self.send_requests(0)}, {"ConnectError('no free connection')"})
        self.assertFalse(self.node.waiters)


class EncodingTest(unittest.TestCase):
    def test_restores_random_blocks(self) -> None:
        for seed in range(20):
            generator = random.Random(seed)
            operations = [Operation(*(generator.randrange(-1, 1 << generator.randrange(31)) for _ in Operation._fields))
                          for _ in range(seed * 10)]
            events, columns = decode_block(encode_block([{"type": "a\nb"}], operations)[BLOCK_HEADER.size:])
            self.assertEqual((events, list(zip(*columns))), ([{"type": "a\nb"}], sorted(operations)), f"seed {seed}")

    def test_parses_reply_only_once_it_is_complete(self) -> None:
        data = b"*4\r\n$2\r\n\r\n\r\n$-1\r\n:7\r\n-ERR x\r\n"
        self.assertEqual(parse_reply(data, 0), ([b"\r\n", None, 7, "ERR x"], len(data)))
        for length in range(len(data)):
            self.assertRaises(EOFError, parse_reply, data[:length], 0)

    def test_classifies_outcomes(self) -> None:
        class FakeNode:
            async def send_commands(self, *_) -> list:
                if isinstance(result, OSError):
                    raise result
                return [b"OK", b"QUEUED", result]

        for result, expected_outcome in [
                ([1], SUCCEEDED), (ErrorReply("MOVED 1 a:1"), REFUSED), (ConnectError(), REFUSED),
                (ErrorReply("ERR unknown outcome"), UNKNOWN), ([ErrorReply("TRYAGAIN")], UNKNOWN),
                (TimeoutError(), UNKNOWN), (ConnectionError(), UNKNOWN)]:
            self.assertEqual(asyncio.run(send_transaction(FakeNode(), []))[0], expected_outcome, result)


if __name__ == "__main__":
    unittest.main()
