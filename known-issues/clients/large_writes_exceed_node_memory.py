#!/usr/bin/env python3
"""Writes values of 16 MB to a node with node.memory=384MiB.
Expected: its resident size stays within that. With --control, the values have 16 KB."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Deployment, run_main

NODE = "site-a-1"
MEMORY_MIB = 384


def write_values(control: bool) -> str | None:
    with Deployment(1, 1, f"node.memory={MEMORY_MIB}MiB", "cluster.partition_count=8") as deployment:
        value = os.urandom(16_000 if control else 16_000_000)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda key: deployment.connect_node(NODE).run_command("SET", key, value), range(48)))
        status = Path(f"/proc/{deployment.nodes[NODE]['pid']}/status").read_text()
        peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10
        return f"{peak_mib} MiB resident exceed node.memory" if peak_mib > MEMORY_MIB else None


run_main(write_values)
