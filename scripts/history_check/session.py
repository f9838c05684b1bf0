"""The state that the processes of one recording share."""

import multiprocessing
import time
from pathlib import Path

from .client import Deployment, Node

PROCESSES = multiprocessing.get_context("fork")


class Session:
    """Only the monitor writes the fields in shared memory."""

    def __init__(self, deployment: Deployment, directory: Path, source_status: dict) -> None:
        self.deployment = deployment
        self.directory = directory
        self.partition_count = source_status["partition_count"]
        self.first_source = deployment.site_names.index(source_status["site"])
        self.first_epoch = source_status["epoch"]
        self.prefix = f"history:{time.time_ns() // 1_000_000}"
        self.start_seconds = time.monotonic()
        self.source = PROCESSES.RawValue("i", self.first_source)
        self.is_stopping = PROCESSES.RawValue("b", False)
        self.is_node_up = PROCESSES.RawArray("b", [True] * len(deployment.nodes))
        self.is_site_following = PROCESSES.RawArray("b", [True] * len(deployment.site_names))

    def get_millis(self) -> int:
        return int((time.monotonic() - self.start_seconds) * 1000)

    def list_running_nodes(self, site: int) -> list[Node]:
        return [node for node in self.deployment.site_nodes[site] if self.is_node_up[node.index]]

    def has_majority(self, site: int) -> bool:
        return 2 * len(self.list_running_nodes(site)) > len(self.deployment.site_nodes[site])

    def list_remaining_sites(self) -> list[int]:
        """Returns the sites that must converge: all that run, except a former source that has not rejoined."""
        return [site for site in range(len(self.deployment.site_names))
                if self.list_running_nodes(site) and self.is_site_following[site]]
