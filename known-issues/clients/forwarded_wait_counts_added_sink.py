#!/usr/bin/env python3
"""A connection writes a key at a forwarding sink. Then `sink add` adds a sink that is cut off.
Expected (F7): the connection's first WAIT 2 returns 1. --control adds the sink before the write."""

import time
import tomllib

from common import Deployment, require_equal, run_main


def run_scenario(control: bool) -> str | None:
    with Deployment(3, 1, "clients.forward_writes=true") as deployment:
        deployment.run_local("link", "cut", "--site", "site-c")
        deployment.run_admin("site-a-1", "sink", "remove", "site-c", "--yes")
        if control:
            add_sink(deployment)
        sink = deployment.connect_node("site-b-1")
        require_equal(sink.run_command("SET", "receipt:7", "paid"), "OK", "SET")
        time.sleep(3)
        if not control:
            add_sink(deployment)
        sink_count = sink.run_command("WAIT", 2, 1000)
        value = deployment.connect_node("site-c-1").run_command("GET", "receipt:7")
        print(f"WAIT 2 returned {sink_count!r}; site-c has {value!r}")
        return "WAIT counted an added sink that lacks the forwarded write" if sink_count == 2 and value != "paid" else None


def add_sink(deployment: Deployment) -> None:
    with open(deployment.nodes["site-a-1"]["config_file"], "rb") as file:
        sites = tomllib.load(file)["replication"]["sites"]
    addresses = ",".join(next(site["link_addresses"] for site in sites if site["name"] == "site-c"))
    deployment.run_admin("site-a-1", "sink", "add", "site-c", "--link-addresses", addresses)
    time.sleep(6)


if __name__ == "__main__":
    run_main(run_scenario)
