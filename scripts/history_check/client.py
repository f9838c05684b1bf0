"""A RESP client and an admin client for a deployment that `headwater init` has generated."""

import asyncio
import base64
import contextlib
import http.client
import json
import ssl
import tomllib
from collections import deque
from pathlib import Path

# For each node. Without a bound, the handshakes after a stall exceed their own timeout and never end.
MAX_HANDSHAKE_COUNT = 2


class ErrorReply(str):
    """An error reply, without its leading minus sign."""


class ConnectError(OSError):
    """The request was not sent."""


def encode_commands(commands: list[tuple]) -> bytes:
    return b"".join(
        b"*%d\r\n" % len(command) + b"".join([b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in command])
        for command in commands)


def parse_reply(buffer: bytes, offset: int) -> tuple[object, int]:
    """Returns the RESP2 reply at `offset` and its end. Raises EOFError if it is incomplete."""
    line_end = buffer.find(b"\r\n", offset)
    if line_end < 0:
        raise EOFError
    marker, line, offset = buffer[offset:offset + 1], buffer[offset + 1:line_end], line_end + 2
    if marker == b"+":
        return line, offset
    if marker == b"-":
        return ErrorReply(line.decode(errors="replace")), offset
    number = int(line)
    if marker == b":":
        return number, offset
    if number < 0:
        return None, offset
    if marker == b"$":
        if len(buffer) < offset + number + 2:
            raise EOFError
        return buffer[offset:offset + number], offset + number + 2
    elements = []
    for _ in range(number):
        element, offset = parse_reply(buffer, offset)
        elements.append(element)
    return elements, offset


class Connection(asyncio.Protocol):
    """Carries one pipeline at a time, so a stalled partition delays no other."""

    def __init__(self) -> None:
        self.buffer = b""
        self.replies: list = []
        self.expected_count = 0
        self.future: asyncio.Future | None = None
        self.is_open = True

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport

    def connection_lost(self, error: Exception | None) -> None:
        self.is_open = False
        if self.future and not self.future.done():
            self.future.set_exception(ConnectionError("connection closed"))

    def data_received(self, data: bytes) -> None:
        buffer, offset = self.buffer + data, 0
        try:
            while True:
                reply, offset = parse_reply(buffer, offset)
                self.replies.append(reply)
        except EOFError:
            self.buffer = buffer[offset:]
        if self.future and not self.future.done() and len(self.replies) >= self.expected_count:
            self.future.set_result(self.replies)

    async def send_commands(self, commands: list[tuple]) -> list:
        if not self.is_open:
            raise ConnectionError("connection closed")
        self.replies, self.expected_count = [], len(commands)
        self.future = asyncio.get_running_loop().create_future()
        self.transport.write(encode_commands(commands))
        try:
            return await self.future
        except BaseException:
            if self.is_open:
                self.transport.abort()
            raise


class Node:
    def __init__(self, deployment: "Deployment", site: int, description: dict) -> None:
        self.deployment = deployment
        self.site = site
        self.index = len(deployment.nodes)
        self.name = description["name"]
        self.host, self.port, self.zone = (description["host"][field] for field in ("name", "base_port", "zone"))
        self.idle_connections: list[Connection] = []
        self.waiters: deque[asyncio.Future] = deque()
        self.connect_tasks: set[asyncio.Task] = set()

    async def send_commands(self, commands: list[tuple], timeout_seconds: float) -> list:
        """Raises ConnectError if nothing was sent, and another OSError if the outcome is unknown."""
        connection = await self.acquire_connection(timeout_seconds)
        async with asyncio.timeout(timeout_seconds):
            replies = await connection.send_commands(commands)
        self.release_connection(connection)
        return replies

    async def acquire_connection(self, timeout_seconds: float) -> Connection:
        """Returns the first connection that is free, whether a request or a handshake has ended."""
        while self.idle_connections:
            if (connection := self.idle_connections.pop()).is_open:
                return connection
        waiter = asyncio.get_running_loop().create_future()
        self.waiters.append(waiter)
        if len(self.connect_tasks) < MAX_HANDSHAKE_COUNT:
            self.connect_tasks.add(asyncio.create_task(self.connect_for_waiters(timeout_seconds)))
        await asyncio.wait([waiter], timeout=timeout_seconds)
        if not waiter.done():
            self.waiters.remove(waiter)
            raise ConnectError("no free connection")
        return waiter.result()

    def release_connection(self, connection: Connection) -> None:
        if self.waiters:
            self.waiters.popleft().set_result(connection)
        else:
            self.idle_connections.append(connection)

    async def connect_for_waiters(self, timeout_seconds: float) -> None:
        try:
            while self.waiters:
                self.release_connection(await self.connect(timeout_seconds))
        except ConnectError as error:
            while self.waiters:
                self.waiters.popleft().set_exception(ConnectError(*error.args))
        finally:
            self.connect_tasks.remove(asyncio.current_task())

    async def connect(self, timeout_seconds: float) -> Connection:
        try:
            async with asyncio.timeout(timeout_seconds):
                _, connection = await asyncio.get_running_loop().create_connection(
                    Connection, self.host, self.port, ssl=self.deployment.tls_context)
                replies = await connection.send_commands([(b"AUTH", *self.deployment.writer), (b"READONLY",)])
        except OSError as error:
            raise ConnectError(f"cannot connect: {type(error).__name__}") from error
        if replies != [b"OK", b"OK"]:
            connection.transport.abort()
            raise ConnectError(f"AUTH and READONLY returned {replies}")
        return connection

    async def open_connections(self, count: int, timeout_seconds: float) -> None:
        with contextlib.suppress(ConnectError):
            for _ in range(count):
                self.release_connection(await self.connect(timeout_seconds))

    def fetch_status(self, timeout_seconds: float) -> dict:
        """Blocks. Raises OSError if the node returns no status."""
        connection = http.client.HTTPSConnection(
            self.host, self.port + 1, timeout=timeout_seconds, context=self.deployment.tls_context)
        try:
            token = base64.b64encode(b":".join(self.deployment.monitor)).decode()
            connection.request("GET", "/v1/status", headers={"Authorization": "Basic " + token})
            response = connection.getresponse()
            if response.status != 200:
                raise OSError(f"/v1/status at {self.name} returned {response.status}: {response.read(200)!r}")
            return json.load(response)
        except (http.client.HTTPException, ValueError) as error:
            raise OSError(f"/v1/status at {self.name} returned an invalid response: {error!r}") from error
        finally:
            connection.close()


class Deployment:
    """Reads deployment.json and the credentials of the users `writer` and `monitor` from `directory`."""

    def __init__(self, directory: Path) -> None:
        sites = json.loads((directory / "deployment.json").read_text())["sites"]
        self.site_names = [site["name"] for site in sites]
        self.nodes: list[Node] = []
        for index, site in enumerate(sites):
            for description in site["nodes"]:
                self.nodes.append(Node(self, index, description))
        self.site_nodes = [[node for node in self.nodes if node.site == index] for index in range(len(sites))]
        self.nodes_by_address = {f"{node.host}:{node.port}": node for node in self.nodes}
        self.tls_context = ssl.create_default_context(cafile=directory / "credentials" / "authority.pem")
        self.writer, self.monitor = (
            read_credentials(directory / "credentials" / f"{user}.toml") for user in ("writer", "monitor"))


def read_credentials(path: Path) -> tuple[bytes, bytes]:
    credentials = tomllib.loads(path.read_text())
    return credentials["user"].encode(), credentials["password"].encode()
