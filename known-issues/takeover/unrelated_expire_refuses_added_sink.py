"""EXPIRE of an unrelated key makes the source refuse a sink that was ahead of it.

site-c is removed while it is ahead of site-b. site-b is promoted, site-a rejoins, and site-b
overwrites ten of the keys with SET, which always wins. After one EXPIRE of a key that is equal at
all sites, `sink add` of site-c is refused. The named remedy deletes site-b's newest value, and must
be repeated for each such key.

--control omits the EXPIRE.
"""

import re
import time

from common import A, B, C, Deployment, log_message, poll_condition, require_equal, run_main

KEYS = [f"player:{index}" for index in range(10)]


def run_scenario(control: bool) -> list[str]:
    with Deployment(settings={"cluster.partition_count": 1}) as deployment:
        deployment.run_batch(A, [["SET", key, "old"] for key in [*KEYS, "unrelated"]])
        deployment.wait_for_streaming(A)
        deployment.run_admin(A, "sink/pause", sink=B)
        time.sleep(1)
        deployment.run_batch(A, [["SET", key, "new"] for key in KEYS])
        deployment.wait_for_streaming(A, C)
        deployment.run_admin(A, "sink/remove", sink=C, yes=True)
        time.sleep(6)
        deployment.cut_links(A)
        deployment.promote_site(B)
        require_equal([sink["name"] for sink in deployment.get_status(B)["sinks"]], [A])
        deployment.heal_links(A)
        deployment.wait_for_streaming(B, A)

        deployment.run_batch(B, [["SET", key, "newest"] for key in KEYS])
        if not control:
            require_equal(deployment.run_command(B, "EXPIRE", "unrelated", 86400), 1)
        time.sleep(2)
        addresses = deployment.get_link_addresses(B, C)
        deployment.run_admin(B, "sink/add", sink=C, link_addresses=addresses)
        addition_time = time.time()
        if poll_condition(lambda: deployment.is_streaming(B, C, addition_time), 20):
            require_equal(deployment.run_batch(C, [["GET", key] for key in KEYS]), ["newest"] * 10)
            return []
        cause = deployment.get_sink_status(B, C)["cause"]
        log_message(cause)
        named_key = re.findall(r"player:\d+", cause)[0]
        deployment.run_command(B, "DEL", named_key)
        recovered = poll_condition(lambda: deployment.is_streaming(B, C, addition_time), 15)
        log_message(f"after DEL {named_key}: {deployment.get_sink_status(B, C)['cause']}")
        return [f"{C} is refused after an unrelated EXPIRE; recovered_by_one_delete={recovered}"]


if __name__ == "__main__":
    run_main(run_scenario)
