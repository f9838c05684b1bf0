"""A former source returns to an older value than it had shown as a sink, after `lost-writes apply`.

While site-b is paused, site-c shows a newer value. site-c is promoted, site-a rejoins, and
`lost-writes apply` repeats site-a's lost write of that key. site-a and site-c crash, and site-b is
promoted. When site-c returns, it has the oldest value again. This is bug 431 for another writer.

--control writes the key with SET instead of `lost-writes apply`.
"""

import time

from common import A, B, C, Deployment, log_message, require_equal, run_main


def run_scenario(control: bool) -> list[str]:
    with Deployment(settings={"cluster.partition_count": 1}) as deployment:
        deployment.run_command(A, "SET", "key", "old")
        deployment.wait_for_streaming(A)
        deployment.cut_links(B)
        deployment.run_command(A, "SET", "key", "new")
        deployment.wait_for_streaming(A, C)
        require_equal(deployment.run_command(C, "GET", "key"), "new")
        deployment.cut_links(A)
        deployment.run_command(A, "SET", "key", "newest")
        deployment.promote_site(C)
        deployment.run_admin(C, "sink/pause", sink=B)
        deployment.heal_links(C, A, B)
        deployment.wait_for_streaming(C, A)
        time.sleep(3)
        if control:
            deployment.run_command(C, "SET", "key", "newest")
        else:
            require_equal(deployment.run_admin(A, "lost-writes/apply", yes=True)["applied_count"], 1)
        require_equal(deployment.run_command(C, "GET", "key"), "newest")

        deployment.kill_sites(A, C)
        deployment.promote_site(B, above_epoch=2)
        deployment.heal_links(B, C)
        deployment.start_sites(C)
        deployment.wait_for_streaming(B, C)
        actual = deployment.run_command(C, "GET", "key")
        log_message(f"{C} returns {actual!r}")
        return [f"as a sink, {C} returned 'new' and then 'old'"] if actual == "old" else []


if __name__ == "__main__":
    run_main(run_scenario)
