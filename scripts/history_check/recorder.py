"""The `record` step: starts the load processes, probes the nodes and samples the sites' status."""

import asyncio
import random
import resource
import signal
import time
from datetime import datetime
from pathlib import Path

from .client import Deployment, Node
from .load import LoadProcess
from .record_file import RecordWriter
from .session import PROCESSES, Session
from .workload import GROUPS_PER_PARTITION, KEYS_PER_GROUP

LOAD_PROCESS_COUNT = 3
PROBE_INTERVAL_SECONDS = 0.25
PROBE_TIMEOUT_SECONDS = 2
CLOCK_SAMPLE_MILLIS = 60_000
STATUS_INTERVAL_SECONDS = 1
# Applies while the source is lost, and so bounds the delay between a promotion and the first write.
FAST_STATUS_INTERVAL_SECONDS = 0.1
STATUS_TIMEOUT_SECONDS = 3
STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def record_history(deployment: Deployment, directory: Path, end_unix_seconds: float, interval_seconds: float,
                   settle_seconds: float) -> None:
    session = Session(deployment, directory, find_source_status(deployment))
    directory.mkdir(parents=True)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(file_limit, 65536), file_limit))
    for number in STOP_SIGNALS:
        signal.signal(number, lambda *_: setattr(session.is_stopping, "value", True))
    processes = {}
    for index in range(LOAD_PROCESS_COUNT):
        load = LoadProcess(
            session, range(index, session.partition_count, LOAD_PROCESS_COUNT), interval_seconds, settle_seconds)
        keys_created = PROCESSES.Event()
        process = PROCESSES.Process(target=lambda: asyncio.run(load.run_load(keys_created)))
        process.start()
        processes[process] = keys_created
    asyncio.run(Monitor(session).run_monitor(processes, end_unix_seconds, interval_seconds))
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise OSError(f"load processes exited with the codes {exit_codes}")


def find_source_status(deployment: Deployment) -> dict:
    statuses, errors = [], []
    for nodes in deployment.site_nodes:
        for node in nodes[:5]:
            try:
                statuses.append(node.fetch_status(STATUS_TIMEOUT_SECONDS))
                break
            except OSError as error:
                errors.append(f"{node.name}: {error}")
    if sources := [status for status in statuses if status["role"] == "source"]:
        return max(sources, key=lambda status: status["epoch"])
    raise OSError("; ".join(["no site reports the role source", *errors]))


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Monitor:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.writer = RecordWriter(session.directory / "monitor.blocks")
        self.source_epoch = session.first_epoch
        self.last_promotion = None

    def print_progress(self, message: str) -> None:
        print(f"{self.session.get_millis() / 1000:7.1f} s  {message}", flush=True)

    async def run_monitor(self, processes: dict, end_unix_seconds: float, interval_seconds: float) -> None:
        session, deployment = self.session, self.session.deployment
        async with self.writer, asyncio.TaskGroup() as tasks:
            self.writer.add_event(
                "start", unix_offset=self.get_unix_offset(), prefix=session.prefix, sites=deployment.site_names,
                nodes=[{"name": node.name, "site": node.site, "zone": node.zone} for node in deployment.nodes],
                partition_count=session.partition_count, source=session.first_source, process_count=len(processes),
                interval_seconds=interval_seconds)
            loops = [tasks.create_task(self.probe_node(node)) for node in deployment.nodes]
            loops += [tasks.create_task(self.sample_status(site)) for site in range(len(deployment.site_names))]
            are_keys_created = False
            while not session.is_stopping.value:
                await asyncio.sleep(0.05)
                if not are_keys_created and all(event.is_set() for event in processes.values()):
                    are_keys_created = True
                    key_count = session.partition_count * GROUPS_PER_PARTITION * KEYS_PER_GROUP
                    self.print_progress(f"Recording; the source has {key_count} keys with the prefix {session.prefix}:")
                if time.time() >= end_unix_seconds or not all(process.is_alive() for process in processes):
                    session.is_stopping.value = True
            self.print_progress("Writes stopped; reading every replica")
            self.writer.add_event("stop", time=session.get_millis(), sites=session.list_remaining_sites())
            while any(process.is_alive() for process in processes):
                await asyncio.sleep(0.1)
            for loop in loops:
                loop.cancel()
        self.print_progress(f"The record in {session.directory} is closed")

    def get_unix_offset(self) -> float:
        """Returns the Unix time of the record's time 0, by the present wall clock."""
        return round(time.time() - (time.monotonic() - self.session.start_seconds), 3)

    async def probe_node(self, node: Node) -> None:
        session = self.session
        last_success = next_clock_sample = 0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS * random.uniform(0.8, 1.2))
            start, unix_start = session.get_millis(), time.time()
            try:
                [reply] = await node.send_commands([(b"TIME",)], PROBE_TIMEOUT_SECONDS)
            except OSError as error:
                if session.is_node_up[node.index]:
                    session.is_node_up[node.index] = False
                    self.writer.add_event("node_down", node=node.index, time=last_success)
                    self.print_progress(f"{node.name} is down: {str(error) or type(error).__name__}")
                continue
            last_success = start
            if not session.is_node_up[node.index]:
                session.is_node_up[node.index] = True
                self.print_progress(f"{node.name} is up")
            if start >= next_clock_sample and isinstance(reply, list):
                next_clock_sample = start + CLOCK_SAMPLE_MILLIS
                node_time = int(reply[0]) + int(reply[1]) / 1e6
                least_offset = max(0, node_time - time.time(), unix_start - node_time)
                self.writer.add_event("clock", node=node.index, time=start, offset=round(least_offset, 3))

    async def sample_status(self, site: int) -> None:
        session = self.session
        while True:
            start = session.get_millis()
            if nodes := session.list_running_nodes(site):
                node = random.choice(nodes)
                try:
                    self.add_status(node, start, await asyncio.to_thread(node.fetch_status, STATUS_TIMEOUT_SECONDS))
                except OSError:
                    pass  # The probes record the node's failure, and `verify` requires samples.
                except (KeyError, TypeError, ValueError) as error:
                    self.print_progress(f"ignoring an invalid status of {node.name}: {error!r}")
            await asyncio.sleep(FAST_STATUS_INTERVAL_SECONDS)
            while (session.get_millis() < start + 1000 * STATUS_INTERVAL_SECONDS
                   and (session.has_majority(session.source.value) or not nodes)):
                await asyncio.sleep(FAST_STATUS_INTERVAL_SECONDS)

    def add_status(self, node: Node, start: int, status: dict) -> None:
        session, names = self.session, self.session.deployment.site_names
        end = session.get_millis()
        is_source = status["role"] == "source"
        sinks = status["sinks"] if is_source else [status | {"name": status["site"]}]
        self.writer.add_event(
            "status", node=node.index, start=start, end=end, unix_offset=self.get_unix_offset(), is_source=is_source,
            source=status["site"] if is_source else status.get("source"),
            sinks=[{"site": names.index(sink["name"]), "state": sink["state"], "lag": sink["lag_seconds"],
                    "complete_through": parse_time(sink["complete_through"])}
                   for sink in sinks if sink["name"] in names and "lag_seconds" in sink])
        if node.site == session.first_source != session.source.value:
            session.is_site_following[node.site] = not is_source
        if is_source and status["epoch"] > self.source_epoch:
            self.source_epoch = status["epoch"]
            if node.site != session.source.value:
                self.change_source(node.site, end)
        if is_source and node.site == session.source.value != session.first_source:
            if status.get("promotion") not in (None, self.last_promotion):
                self.last_promotion = status["promotion"]
                self.writer.add_event("promotion_report", time=end, report=status["promotion"])

    def change_source(self, site: int, now: int) -> None:
        session = self.session
        self.print_progress(f"{session.deployment.site_names[site]} is the source in epoch {self.source_epoch}")
        self.writer.add_event("source_change", site=site, time=now)
        if session.source.value != session.first_source:
            self.print_progress("A record covers at most one change of the source")
            session.is_stopping.value = True
        else:
            session.is_site_following[session.first_source] = False
            session.source.value = site
