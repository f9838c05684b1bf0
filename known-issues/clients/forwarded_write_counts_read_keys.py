#!/usr/bin/env python3
"""Sends SUNIONSTORE, which reads 20,000 keys and writes one, to a forwarding sink.
Expected (K15, K1): it succeeds, because the limit counts written keys. --control sends it to the source."""

from common import Deployment, require_equal, run_main


def run_scenario(control: bool) -> str | None:
    with Deployment(2, 1, "clients.forward_writes=true") as deployment:
        connection = deployment.connect_node("site-a-1" if control else "site-b-1")
        require_equal(connection.run_command("SADD", "{guild}:0", "member"), 1, "SADD")
        reply = connection.run_command("SUNIONSTORE", "{guild}:all", *(f"{{guild}}:{index}" for index in range(20000)))
        if reply != 1:
            return f"SUNIONSTORE that writes one key returned {reply!r}; expected 1"
    return None


if __name__ == "__main__":
    run_main(run_scenario)
