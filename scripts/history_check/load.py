"""One process of the load, which reads and writes the key groups of some partitions."""

import asyncio
import os
import random
import time
from collections import Counter

from .client import ConnectError, ErrorReply, Node
from .record_file import (FINAL_READ, FIRST_SOURCE_WRITE, PROMOTED_SOURCE_WRITE, READ, REFUSED, SUCCEEDED, UNKNOWN,
                          Operation, RecordWriter)
from .session import Session
from .workload import GROUPS_PER_PARTITION, KeyGroup, State

REQUEST_TIMEOUT_SECONDS = 5
# While a request is unanswered, others ask further nodes, so a hung node does not hide its successor.
HEDGE_SECONDS = 0.2
MAX_PENDING_COUNT = 6
MAX_REDIRECT_COUNT = 4
# Opened to each node in advance, so that few TLS handshakes add to the measured duration of a fault.
SPARE_CONNECTION_COUNT = 8
RETRY_SECONDS = 0.1
FAST_RETRY_COUNT = 50
# Separates two requests by one tick of the record's clock.
TICK_SECONDS = 0.0011
# Cold groups change so rarely that no later write repairs what a catch-up has omitted.
COLD_WRITE_FACTOR = 900
COLD_READ_FACTOR = 30
NO_EFFECT_ERRORS = ("MOVED", "ASK", "CLUSTERDOWN", "TRYAGAIN", "LOADING", "NOREPLICAS", "READONLY", "EXECABORT",
                    "ERR disk full", "ERR timeout")


class Route:
    """The nodes of one site that serve one kind of request for one group."""

    def __init__(self, group: KeyGroup, site: int) -> None:
        self.group = group
        self.site = site
        self.leader: Node | None = None
        self.follower: Node | None = None
        self.pending_nodes: set[Node] = set()


class LoadProcess:
    def __init__(self, session: Session, partitions: range, interval_seconds: float, settle_seconds: float) -> None:
        self.session = session
        self.interval_seconds = interval_seconds
        self.settle_seconds = settle_seconds
        self.writer = RecordWriter(session.directory / f"load-{partitions.start}.blocks")
        self.partitions = [
            [KeyGroup(session.prefix, index * session.partition_count + partition, session.partition_count)
             for index in range(GROUPS_PER_PARTITION)] for partition in partitions]
        self.groups = [group for groups in self.partitions for group in groups]
        self.error_counts: Counter[str] = Counter()
        self.parent_id = os.getpid()

    async def run_load(self, keys_created) -> None:
        """Sets the event `keys_created` once every group has been written."""
        session = self.session
        async with self.writer:
            async with asyncio.TaskGroup() as self.tasks:
                await asyncio.gather(*(node.open_connections(SPARE_CONNECTION_COUNT, REQUEST_TIMEOUT_SECONDS)
                                       for node in session.deployment.nodes))
                for groups in self.partitions:
                    await asyncio.gather(*map(self.create_keys, groups))
                keys_created.set()
                loops = [self.tasks.create_task(self.repeat_reads(Route(group, site)))
                         for group in self.groups for site in range(len(session.deployment.site_names))]
                await self.write_until_stopped()
                for loop in loops:
                    loop.cancel()
            await self.read_final_states()
            self.writer.add_event("load_end", error_counts=self.error_counts)

    def is_stopping(self) -> bool:
        return self.session.is_stopping.value or os.getppid() != self.parent_id

    async def create_keys(self, group: KeyGroup) -> None:
        route = Route(group, self.session.first_source)
        while not self.is_stopping() and await self.execute_transaction(route, FIRST_SOURCE_WRITE) is None:
            await asyncio.sleep(RETRY_SECONDS)

    async def write_until_stopped(self) -> None:
        source, loops = None, []
        while not self.is_stopping():
            if source != self.session.source.value:
                source = self.session.source.value
                for loop in loops:
                    loop.cancel()
                loops = [self.tasks.create_task(self.repeat_writes(Route(group, source))) for group in self.groups]
            start = self.session.get_millis()
            await asyncio.sleep(0.02)
            if (duration := self.session.get_millis() - start) > 200:
                self.writer.add_event("recorder_stall", time=start, duration=duration)
        for loop in loops:
            loop.cancel()

    async def repeat_writes(self, route: Route) -> None:
        is_promoted = route.site != self.session.first_source
        read_route = Route(route.group, route.site)

        async def write_group() -> State | None:
            state = await self.execute_transaction(route, PROMOTED_SOURCE_WRITE if is_promoted else FIRST_SOURCE_WRITE)
            if state is not None and random.random() < 0.25:
                self.tasks.create_task(self.read_at_follower(read_route))
            return state

        def get_interval() -> float:
            return self.interval_seconds * (1 if route.group.is_hot else random.expovariate(1 / COLD_WRITE_FACTOR))

        if not (is_promoted and route.group.is_hot):
            await asyncio.sleep(get_interval() * random.random())
        await self.repeat_request(route, write_group, get_interval)

    async def repeat_reads(self, route: Route) -> None:
        follower_route = Route(route.group, route.site)

        async def read_group() -> State | None:
            state = await self.execute_transaction(route, READ)
            if state is not None and route.site != self.session.source.value:
                self.tasks.create_task(self.read_at_follower(follower_route))
            return state

        def get_interval() -> float:
            role_factor = 1.2 if route.site == self.session.source.value else 4.7
            return self.interval_seconds * role_factor * (1 if route.group.is_hot else COLD_READ_FACTOR)

        await asyncio.sleep(get_interval() * random.random())
        await self.repeat_request(route, read_group, get_interval)

    async def repeat_request(self, route: Route, send_request, get_interval) -> None:
        """Runs until it is cancelled. Its requests then continue, so that each one is recorded."""
        failure_count = 0
        while True:
            start = time.monotonic()
            if len(route.pending_nodes) < (MAX_PENDING_COUNT if route.group.is_hot else 1):
                request = self.tasks.create_task(send_request())
                await asyncio.wait([request], timeout=HEDGE_SECONDS)
                failure_count = 0 if request.done() and request.result() is not None else failure_count + 1
            is_retry = (route.group.is_hot and 0 < failure_count <= FAST_RETRY_COUNT
                        and self.session.list_running_nodes(route.site))
            await asyncio.sleep(start + (RETRY_SECONDS if is_retry else get_interval()) - time.monotonic())

    async def read_at_follower(self, route: Route) -> None:
        """Reads directly after another request. Random nodes are tried until one serves the read itself."""
        await asyncio.sleep(TICK_SECONDS)
        if route.follower is None or random.random() < 0.01:
            route.follower = self.select_node(route)
        if route.follower and not route.pending_nodes:
            state = await self.execute_transaction(route, READ, route.follower)
            if state is None:
                route.follower = None

    def select_node(self, route: Route) -> Node | None:
        nodes = [node for node in self.session.list_running_nodes(route.site) if node not in route.pending_nodes]
        return random.choice(nodes) if nodes else None

    async def execute_transaction(self, route: Route, kind: int, only_node: Node | None = None) -> State | None:
        """Records one operation and returns the state that it has read. A redirect by `only_node` is not recorded."""
        group = route.group
        write_id = next(group.write_ids) if kind >= FIRST_SOURCE_WRITE else 0
        commands = (group.create_write_commands(write_id, kind == PROMOTED_SOURCE_WRITE) if write_id
                    else group.read_commands)
        node = only_node or route.leader
        if not only_node and (node is None or node in route.pending_nodes or not self.session.is_node_up[node.index]):
            node = self.select_node(route)
        start = self.session.get_millis()
        outcome, result = REFUSED, "no node available"
        for _ in range(MAX_REDIRECT_COUNT if node else 0):
            route.pending_nodes.add(node)
            outcome, result = await send_transaction(node, commands)
            route.pending_nodes.discard(node)
            if outcome != REFUSED or not result.startswith(("MOVED ", "ASK ")):
                break
            if only_node:
                return None
            target = self.session.deployment.nodes_by_address.get(result.split()[-1].replace("[", "").replace("]", ""))
            if target is None or target.site != route.site or target in route.pending_nodes:
                break
            node = target
        end = self.session.get_millis()
        state = group.decode_state(result) if outcome == SUCCEEDED else None
        if outcome != SUCCEEDED:
            self.error_counts[f"{self.session.deployment.site_names[route.site]}: {summarize_error(result)}"] += 1
        if state is None and (outcome == SUCCEEDED or result.startswith("DIVERGED")):
            self.writer.add_event("invalid_reply", group=group.index, node=node.name, time=end, reply=repr(result)[:999])
            outcome = UNKNOWN
        route.leader = None if state is None else node
        self.writer.operations.append(Operation(
            group.index, route.site, kind, node.index if node else -1, start, end - start, outcome, write_id,
            *(state or State())))
        return state

    async def read_final_states(self) -> None:
        """Waits until the remaining sites agree or the settle timeout ends, and then reads every replica."""
        sites = self.session.list_remaining_sites()
        deadline = time.monotonic() + self.settle_seconds

        async def read_partition(groups: list[KeyGroup]) -> None:
            for group in groups:
                routes = [Route(group, site) for site in sites]
                while time.monotonic() < deadline:
                    states = {await self.execute_transaction(route, READ) for route in routes}
                    if len(states) == 1 and None not in states:
                        break
                    await asyncio.sleep(0.5)
            nodes = [node for site in sites for node in self.session.list_running_nodes(site)]
            for node in random.sample(nodes, len(nodes)):
                for group in groups:
                    if not self.session.is_node_up[node.index] or await self.execute_transaction(
                            Route(group, node.site), FINAL_READ, node) is None:
                        break

        await asyncio.gather(*map(read_partition, self.partitions))


async def send_transaction(node: Node, commands: list[tuple]) -> tuple[int, list | str]:
    """Returns the outcome, with the commands' replies if it is SUCCEEDED and otherwise with the error."""
    try:
        replies = await node.send_commands([(b"MULTI",), *commands, (b"EXEC",)], REQUEST_TIMEOUT_SECONDS)
    except ConnectError as error:
        return REFUSED, str(error)
    except OSError as error:
        return UNKNOWN, type(error).__name__
    result = replies[-1]
    errors = [reply for reply in [*replies, *(result if isinstance(result, list) else [])]
              if isinstance(reply, ErrorReply)]
    if isinstance(result, list) and not errors:
        return SUCCEEDED, result
    has_no_effect = isinstance(result, ErrorReply) and result.startswith(NO_EFFECT_ERRORS)
    return REFUSED if has_no_effect else UNKNOWN, errors[0] if errors else f"EXEC returned {result!r}"


def summarize_error(error: str) -> str:
    words = error.split()
    return words[0] if words[0].isupper() and words[0] not in ("ERR", "AUTH", "EXEC") else " ".join(words[:3])
