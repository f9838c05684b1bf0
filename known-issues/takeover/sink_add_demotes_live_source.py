"""`sink add` of a removed site that was promoted in a drill demotes the live source.

There are two sites. site-b is removed, promoted and flushed, while site-a keeps taking writes.
`sink add site-b`, which needs no confirmation, succeeds at site-a. Instead of filling site-b, it
makes site-b the source and deletes every key at site-a.

--control omits the promotion and the flush.
"""

import time

from common import A, B, Deployment, log_message, poll_condition, run_main

OLD_KEYS = [f"old:{index}" for index in range(100)]
NEW_KEYS = [f"new:{index}" for index in range(10)]


def run_scenario(control: bool) -> list[str]:
    with Deployment(site_count=2) as deployment:
        deployment.run_batch(A, [["SET", key, 1] for key in OLD_KEYS])
        deployment.wait_for_streaming(A)
        deployment.run_admin(A, "sink/remove", sink=B, yes=True)
        time.sleep(3)
        if not control:
            deployment.promote_site(B)
            deployment.run_command(B, "FLUSHALL")
        deployment.run_batch(A, [["SET", key, 1] for key in NEW_KEYS])

        addresses = deployment.get_link_addresses(A, B)
        status_code, body = deployment.call_admin(A, "sink/add", sink=B, link_addresses=addresses)
        log_message(f"sink add returned status {status_code}: {body}")
        if not poll_condition(lambda: deployment.get_status(A)["role"] != "source", 15):
            return []
        deployment.wait_for_streaming(B)
        key_count = sum(deployment.run_batch(A, [["EXISTS", key] for key in OLD_KEYS + NEW_KEYS]))
        return [
            f"sink add demoted {A}, which has {key_count} of {len(OLD_KEYS + NEW_KEYS)} keys"
            f" and lists {len(deployment.list_lost_writes(A))} lost writes"
        ]


if __name__ == "__main__":
    run_main(run_scenario)
