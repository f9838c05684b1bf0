// @ts-check
// Usage: node ioredis-check.js SOURCE_HOST:PORT SINK_HOST:PORT
// Uses an ioredis Cluster with default options on both sites, and throws on a wrong answer.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const POLL_INTERVAL_MILLIS = 50;
const KEYS = Array.from({ length: 200 }, (_, index) => `ioredis:${index}`);

/** @type {(address: string) => Cluster} */
function connectCluster(address) {
  const [host, port] = address.split(":");
  return new Cluster([{ host, port: Number(port) }]);
}

/** @type {(source: Cluster) => Promise<void>} */
async function checkSource(source) {
  await Promise.all(KEYS.map((key) => source.set(key, `value of ${key}`)));
  assert.equal(await source.get("absent"), null);
  assert.equal(await source.hset("profile", { name: "Ada", level: 3 }), 2);
  assert.deepEqual(await source.hgetall("profile"), { level: "3", name: "Ada" });
  assert.equal(await source.zadd("ranking", 1.5, "a", 1, "b"), 2);
  assert.deepEqual(await source.zrange("ranking", 0, -1), ["b", "a"]);
  assert.deepEqual(await source.pipeline().rpush("{p}list", "a", "b").lpop("{p}list").exec(), [
    [null, 2],
    [null, "a"],
  ]);
  assert.deepEqual(await source.multi().incr("{t}a").incrby("{t}b", 5).exec(), [
    [null, 1],
    [null, 5],
  ]);
}

/**
 * Waits for the sink to hold all keys; the calling test enforces the timeout.
 * @type {(sink: Cluster) => Promise<void>}
 */
async function checkSink(sink) {
  for (const key of KEYS) {
    while ((await sink.get(key)) === null) {
      await sleep(POLL_INTERVAL_MILLIS);
    }
    assert.equal(await sink.get(key), `value of ${key}`);
  }
  await assert.rejects(sink.set("refused", "1"), /READONLY/);
}

const [source, sink] = process.argv.slice(2).map(connectCluster);
await checkSource(source);
await checkSink(sink);
await Promise.all([source.quit(), sink.quit()]);
console.log(`checked ${KEYS.length} keys`);
