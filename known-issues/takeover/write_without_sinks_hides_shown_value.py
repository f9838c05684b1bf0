"""Bug 431 remains if the promoted site has removed its unreachable sinks before it writes.

While site-b is cut off, site-c shows a newer value. site-a crashes, and site-c is promoted, removes
both unreachable sites and overwrites the key. site-c crashes, site-b is promoted, and the others
return. site-c then returns a value that is older than the one that it had shown as a sink.

--control overwrites the key before the removals.
"""

from common import A, B, C, Deployment, log_message, require_equal, run_main


def run_scenario(control: bool) -> list[str]:
    with Deployment() as deployment:
        deployment.run_command(A, "SET", "profile", "old")
        deployment.wait_for_streaming(A)
        deployment.cut_links(B)
        deployment.run_command(A, "SET", "profile", "new")
        deployment.wait_for_streaming(A, C)
        require_equal(deployment.run_command(C, "GET", "profile"), "new")
        deployment.kill_sites(A)
        deployment.promote_site(C)
        if control:
            deployment.run_command(C, "SET", "profile", "newest")
        for site in (A, B):
            deployment.run_admin(C, "sink/remove", sink=site, yes=True)
        deployment.run_command(C, "SET", "profile", "newest")
        deployment.kill_sites(C)
        deployment.promote_site(B)
        deployment.heal_links(B)
        deployment.start_sites(A)
        deployment.wait_for_streaming(B, A)
        deployment.start_sites(C)
        deployment.run_admin(C, "sink/add", sink=B, link_addresses=deployment.get_link_addresses(C, B))
        deployment.wait_for_streaming(B)

        value = deployment.run_command(C, "GET", "profile")
        log_message(f"{C} returns value={value!r}")
        return [f"as a sink, {C} returned 'new' and then 'old'"] if value == "old" else []


if __name__ == "__main__":
    run_main(run_scenario)
