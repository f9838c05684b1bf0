"""Uses redis-py's lock, scripts and pipelines with default options, and raises on a wrong answer.

Usage: python3 idioms_check.py HOST:PORT
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster

INCREMENT_COUNT = 8


def increment_under_lock(client: RedisCluster) -> None:
    with client.lock("python:lock"):
        client.set("python:counter", int(client.get("python:counter") or 0) + 1)


def check_lock(client: RedisCluster) -> None:
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_under_lock, [client] * INCREMENT_COUNT))
    assert int(client.get("python:counter")) == INCREMENT_COUNT

    with client.lock("python:lock", timeout=1000) as lock:
        assert not client.lock("python:lock").acquire(blocking=False)
        lock.extend(1000)
        assert client.ttl("python:lock") > 1000
        lock.reacquire()
        assert 0 < client.ttl("python:lock") <= 1000
    assert not client.exists("python:lock")


def check_script(client: RedisCluster) -> None:
    keys = [f"python:{index}" for index in range(20)]
    add_amount = client.register_script("return redis.call('incrby', KEYS[1], ARGV[1])")
    assert [add_amount(keys=[key], args=[2]) for key in keys] == [2] * len(keys)
    client.script_flush()
    assert [add_amount(keys=[key], args=[3]) for key in keys] == [5] * len(keys)

    pipeline = client.pipeline()
    for key in keys:
        pipeline.get(key)
    assert pipeline.execute() == [b"5"] * len(keys)


with RedisCluster.from_url(f"redis://{sys.argv[1]}") as cluster:
    check_lock(cluster)
    check_script(cluster)
print("checked redis-py")
