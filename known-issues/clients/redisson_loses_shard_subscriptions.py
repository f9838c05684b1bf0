#!/usr/bin/env python3
"""Moves slots to one node of three and back while Redisson 4.8 listens to 24 sharded topics.
Expected: each SPUBLISH then reaches its listener. --control moves no slot."""

import os
import pathlib
import signal
import subprocess
import time

from common import Deployment, require_equal, run_main, wait_until

CHANNELS = [f"guild:{index}" for index in range(24)]


def get_test_class_path() -> str:
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"
    options = ["-Dlint.skip", "-Dmdep.outputFile=target/test-class-path.txt"]
    subprocess.run(["mvn", "-B", "-q", "-pl", "cli", "-am", *options, "test-compile", goal], check=True)
    return pathlib.Path("cli/target/test-class-path.txt").read_text()


def run_scenario(control: bool) -> str | None:
    class_path = get_test_class_path()
    with Deployment(1, 3) as deployment:
        output_file = pathlib.Path(deployment.directory, "subscriber.txt")
        source_file = pathlib.Path(__file__).with_name("RedissonSubscriber.java")
        ports = [str(deployment.get_port(name)) for name in ("site-a-1", "site-a-3")]
        java = pathlib.Path(os.environ["JAVA_HOME"], "bin/java")
        command = [java, "-Xmx256m", "-cp", class_path, source_file, *ports]

        def read_lines() -> list[str]:
            return output_file.read_text().splitlines()

        def wait_for_primaries(count: int) -> None:
            wait_until(
                lambda: [line for line in read_lines() if line.startswith("primaries")][-1:] == [f"primaries {count}"],
                f"Redisson knows {count} primaries",
                timeout_seconds=120,
            )

        def count_channels_of_second_node() -> int:
            return sum(deployment.find_leader("site-a-1", channel) == "site-a-2" for channel in CHANNELS)

        # All subscriptions start at the other two nodes, so no reconnection races with the slot moves.
        deployment.run_local("node", "kill", "site-a-2")
        wait_until(lambda: count_channels_of_second_node() == 0, "site-a-2 leads no channel's slot")
        client = subprocess.Popen(command, stdout=output_file.open("w"))
        try:
            wait_for_primaries(2)
            if not control:
                deployment.run_local("node", "start", "site-a-2")
                wait_until(lambda: count_channels_of_second_node() >= 5, "site-a-2 leads its slots", 120)
                wait_for_primaries(3)
                time.sleep(12)  # Two refreshes of Redisson's topology.
                os.kill(deployment.nodes["site-a-2"]["pid"], signal.SIGTERM)
                wait_for_primaries(2)
            time.sleep(15)
            publisher = deployment.connect_node("site-a-1")
            publisher.run_pipeline(*(["SPUBLISH", channel, "message"] for channel in CHANNELS))
            wait_until(lambda: any(line.endswith(" message") for line in read_lines()), "a message has arrived")
            time.sleep(2)
            lost_count = len({f"{channel} message" for channel in CHANNELS} - set(read_lines()))
        finally:
            client.kill()
    return f"{lost_count} of 24 sharded topics receive no message after their slots moved" if lost_count else None


if __name__ == "__main__":
    run_main(run_scenario)
