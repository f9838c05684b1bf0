"""Bug 430 remains if a restore, instead of `sink add`, brings back the sink that was ahead.

site-b is paused, so only site-c shows a newer value and a delete. site-c is removed, site-a
crashes, and site-b is promoted. After site-a has rejoined, site-b runs EXPIRE and is backed up. It
loses its disks and is restored. site-c, which is still configured, then returns the old value and
the deleted key.

--control omits the EXPIRE.
"""

import subprocess
import time

from common import HOST, LAUNCHER, A, B, C, Deployment, log_message, poll_condition, require_equal, run_main, wait_until

KEYS = ("updated", "deleted", "untouched")


def run_cli(deployment: Deployment, site: str, *arguments: object) -> None:
    address = f"{HOST}:{deployment.get_client_port(site) + 1}"
    subprocess.run([LAUNCHER, *map(str, arguments), "--admin", address], check=True, capture_output=True, timeout=150)


def run_scenario(control: bool) -> list[str]:
    with Deployment() as deployment:
        deployment.run_batch(A, [["SET", key, "old"] for key in KEYS])
        deployment.wait_for_streaming(A)
        deployment.run_admin(A, "sink/pause", sink=B)
        time.sleep(1)
        deployment.run_batch(A, [["DEL", key] if key == "deleted" else ["SET", key, "new"] for key in KEYS])
        deployment.wait_for_streaming(A, C)
        reads = [["GET", key] for key in KEYS]
        expected = deployment.run_batch(C, reads)
        require_equal(expected, ["new", None, "new"])
        deployment.run_admin(A, "sink/remove", sink=C, yes=True)
        time.sleep(6)

        deployment.kill_sites(A)
        deployment.promote_site(B)
        deployment.start_sites(A)
        deployment.wait_for_streaming(B, A)
        time.sleep(3)
        if not control:
            require_equal(deployment.run_batch(B, [["EXPIRE", key, 86400] for key in KEYS[:2]]), [1, 1])
        deployment.wait_for_streaming(B, A)
        backup_directory = deployment.directory / "backup"
        run_cli(deployment, B, "backup", backup_directory)
        deployment.wipe_site(B)
        for marker_file in deployment.get_node_directory(B, 0).glob("*.served"):
            marker_file.unlink()
        deployment.start_node(B, 0)
        wait_until(f"{B} answers status", lambda: deployment.get_status(B))
        run_cli(deployment, B, "restore", backup_directory, "--as", "source", "--yes")
        start_time = time.time()
        streaming = poll_condition(lambda: deployment.is_streaming(B, C, start_time), 30)

        actual = deployment.run_batch(C, reads)
        log_message(f"{C} returned {expected}, and now returns {actual}; streaming={streaming}")
        return [
            f"{C} returned {before!r} and then {after!r} for key={key}"
            for key, before, after in zip(KEYS, expected, actual)
            if before != after
        ]


if __name__ == "__main__":
    run_main(run_scenario)
