"""Writes ten keys with redis-py, and prints the reply to a WAIT after each.

Usage: python3 write_and_wait.py HOST:PORT TIMEOUT_MILLIS
"""

import sys

from redis.cluster import RedisCluster


def write_and_wait(address: str, timeout_millis: int) -> None:
    client = RedisCluster.from_url(f"redis://{address}")
    for index in range(10):
        client.set(f"python:{index}", timeout_millis)
        print(client.wait(1, timeout_millis))


if __name__ == "__main__":
    write_and_wait(sys.argv[1], int(sys.argv[2]))
