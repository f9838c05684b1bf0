#!/usr/bin/env python3
"""Restarts one node of three with SIGTERM while Redisson 4.8 listens to 24 sharded topics.
Expected: 40 s after the restart, each SPUBLISH reaches the listener. --control omits the restart."""

import collections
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
        ports = [str(deployment.get_port(name)) for name in deployment.nodes]
        java = pathlib.Path(os.environ["JAVA_HOME"], "bin/java")
        command = [java, "-Xmx256m", "-cp", class_path, source_file, *ports]
        client = subprocess.Popen(command, stdout=output_file.open("w"))

        def count_deliveries(message: str) -> dict[str, int]:
            publisher = deployment.connect_node("site-a-1")
            publisher.run_pipeline(*(["SPUBLISH", channel, message] for channel in CHANNELS))
            time.sleep(2)
            counts = collections.Counter(output_file.read_text().splitlines())
            return {channel: counts[f"{channel} {message}"] for channel in CHANNELS}

        try:
            wait_until(lambda: "subscribed" in output_file.read_text() or client.poll(), "Redisson has subscribed")
            require_equal(set(count_deliveries("before").values()), {1}, "the delivery count before the restart")
            if not control:
                os.kill(deployment.nodes["site-a-2"]["pid"], signal.SIGTERM)
                time.sleep(12)
                deployment.run_local("node", "start", "site-a-2")
            time.sleep(40)
            counts = count_deliveries("after")
            for name in deployment.nodes:
                print(name, sorted(deployment.connect_node(name).run_command("PUBSUB", "SHARDCHANNELS")))
        finally:
            client.kill()
    print(f"channels without exactly one delivery: { {key: count for key, count in counts.items() if count != 1} }")
    lost_count = list(counts.values()).count(0)
    return f"{lost_count} of 24 sharded topics receive no message 40 s after the restart" if lost_count else None


if __name__ == "__main__":
    run_main(run_scenario)
