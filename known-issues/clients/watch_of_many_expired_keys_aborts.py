"""A WATCH of more than 20,000 keys, some of them expired, aborts a transaction needlessly (K1).

Since the fix of bug 367, such a WATCH runs in the slow lane, where `WriteKeyspace.getChangeToken`
cannot predict a tombstone's version. The control watches 20,000 keys.
"""

import threading
import time

from common import Deployment, encode_command, require_equal, run_main

EXPIRING_KEY_COUNT = 2000
ATTEMPT_COUNT = 10
LOAD_SCRIPT = "for index = 0, ARGV[1] - 1 do redis.call('set', KEYS[1] .. index, 1, 'pxat', ARGV[2]) end"


def run_scenario(control: bool) -> str | None:
    with Deployment(1, 1, "cluster.partition_count=1") as deployment:
        watcher, writer = deployment.connect_node("site-a-1"), deployment.connect_node("site-a-1")
        stopped = threading.Event()

        def write_other_key() -> None:
            while not stopped.is_set():
                writer.run_command("INCR", "other")

        thread = threading.Thread(target=write_other_key, daemon=True)
        thread.start()
        request = encode_command(["WATCH", *(f"{{a}}{index}" for index in range(20_000 if control else 20_001))])
        abort_count = 0
        for _ in range(ATTEMPT_COUNT):
            expiry_seconds = time.time() + 1
            watcher.run_command("EVAL", LOAD_SCRIPT, 1, "{a}", EXPIRING_KEY_COUNT, int(expiry_seconds * 1000))
            time.sleep(max(0.0, expiry_seconds + 0.005 - time.time()))
            watcher.socket.sendall(request)
            require_equal(watcher.read_reply(), "OK", "WATCH")
            abort_count += watcher.run_pipeline(("MULTI",), ("SET", "{a}result", 1), ("EXEC",))[-1] is None
        stopped.set()
        thread.join()
        return f"{abort_count} of {ATTEMPT_COUNT} transactions aborted without a change" if abort_count else None


run_main(run_scenario)
