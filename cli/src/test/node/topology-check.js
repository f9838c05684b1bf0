// @ts-check
// Usage: node topology-check.js HOST:PORT
// Writes, reads and lists keys with Valkey GLIDE and node-redis, and throws on a wrong answer.
import assert from "node:assert/strict";
import { ClusterScanCursor, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { createCluster } from "redis";

const KEYS = Array.from({ length: 1000 }, (_, index) => `key:${index}`);
const address = process.argv[2];
const [host, port] = address.split(":");

/** @type {(readFrom: "primary" | "preferReplica") => Promise<void>} */
async function checkGlide(readFrom) {
  const addresses = [{ host, port: Number(port) }];
  const client = await GlideClusterClient.createClient({ addresses, readFrom, requestTimeout: 60_000 });
  for (const key of KEYS) {
    await client.set(key, readFrom);
    assert.equal(await client.get(key), readFrom);
  }
  const scannedKeys = new Set();
  for (let cursor = new ClusterScanCursor(), page; !cursor.isFinished(); ) {
    [cursor, page] = await client.scan(cursor);
    page.forEach((key) => scannedKeys.add(key));
  }
  assert.deepEqual(scannedKeys, new Set(KEYS));
  assert.equal(await client.dbsize(), KEYS.length);
  client.close();
}

/** @type {(useReplicas: boolean) => Promise<void>} */
async function checkNodeRedis(useReplicas) {
  const client = await createCluster({ rootNodes: [{ url: `redis://${address}` }], useReplicas }).connect();
  await Promise.all(KEYS.map((key) => client.set(key, key)));
  assert.deepEqual(await Promise.all(KEYS.map((key) => client.get(key))), KEYS);
  const scannedKeys = new Set();
  for (const master of client.masters) {
    for await (const page of (await client.nodeClient(master)).scanIterator()) {
      page.forEach((key) => scannedKeys.add(key));
    }
  }
  assert.deepEqual(scannedKeys, new Set(KEYS));
  await client.close();
}

Logger.init("off");
await checkGlide("primary");
await checkGlide("preferReplica");
await checkNodeRedis(false);
await checkNodeRedis(true);
console.log(`checked ${KEYS.length} keys`);
