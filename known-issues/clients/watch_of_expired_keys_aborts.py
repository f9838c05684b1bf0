#!/usr/bin/env python3
"""Watches two keys that have already expired, with no other client, and then runs a transaction.
Expected (K1, K7): EXEC commits, as in Valkey. --control reads the keys before WATCH, which deletes them."""

import time

from common import Deployment, require_equal, run_main

ROUND_COUNT = 20
KEYS = ("{player}:lock", "{player}:cooldown")


def run_scenario(control: bool) -> str | None:
    with Deployment(1, 1) as deployment:
        connection = deployment.connect_node("site-a-1")
        abort_count = 0
        for _ in range(ROUND_COUNT):
            require_equal(connection.run_pipeline(*(("SET", key, 1, "PX", 15) for key in KEYS)), ["OK", "OK"], "SET")
            time.sleep(0.025)
            if control:
                require_equal(connection.run_command("EXISTS", *KEYS), 0, "EXISTS")
            require_equal(connection.run_command("WATCH", *KEYS), "OK", "WATCH")
            abort_count += connection.run_pipeline(("MULTI",), ("INCR", "{player}:gold"), ("EXEC",))[-1] is None
        if abort_count:
            return f"{abort_count} of {ROUND_COUNT} transactions aborted although no key changed after WATCH"
    return None


if __name__ == "__main__":
    run_main(run_scenario)
