"""Uses redis-py's lock, scripts and pipelines, and raises on a wrong answer.

Usage: python3 idioms_check.py HOST:PORT
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock

import redis
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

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


def count_effects_after_lost_reply(url: str, transaction: bool, **options: object) -> int:
    """Closes the connection in place of the reply to a pipeline's INCRBY, and returns how often that ran."""
    amount = 1000
    read_response = redis.Connection.read_response

    def drop_first_result(connection: redis.Connection, *arguments: object, **keywords: object) -> object:
        response = read_response(connection, *arguments, **keywords)
        if response in (amount, [amount]):
            connection.disconnect()
            raise redis.ConnectionError("the test closed the connection")
        return response

    with RedisCluster.from_url(url, **options) as client:
        client.delete("python:total")
        with mock.patch.object(redis.Connection, "read_response", drop_first_result), suppress(redis.ConnectionError):
            client.pipeline(transaction=transaction).incrby("python:total", amount).execute()
        return int(client.get("python:total")) // amount


def check_documented_retry_setting(url: str) -> None:
    """Checks the row of redis-py in docs/using/clients.md."""
    no_retry = Retry(NoBackoff(), 0)
    assert count_effects_after_lost_reply(url, transaction=True, retry=no_retry) == 1
    assert count_effects_after_lost_reply(url, transaction=False, retry=no_retry) == 2


def check_publish(client: RedisCluster) -> None:
    assert client.publish("python:channel", "message") == 0


if redis.VERSION >= (7, 4):  # Debian's version has no cluster transactions.
    check_documented_retry_setting(f"redis://{sys.argv[1]}")
with RedisCluster.from_url(f"redis://{sys.argv[1]}") as cluster:
    check_lock(cluster)
    check_script(cluster)
    check_publish(cluster)
print("checked redis-py")
