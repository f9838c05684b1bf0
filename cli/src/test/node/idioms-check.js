// @ts-check
// Usage: node idioms-check.js HOST:PORT ioredis|node-redis|glide
// Uses a client's scripts, transactions and subscriptions with default options, and throws on a wrong answer.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { ClusterBatch, GlideClusterClient, GlideClusterClientConfiguration, Logger, Script } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createCluster, defineScript } from "redis";

const [address, clientName] = process.argv.slice(2);
const [host, port] = address.split(":");
const ADDRESSES = [{ host, port: Number(port) }];
const KEYS = Array.from({ length: 20 }, (_, index) => `${clientName}:${index}`);

// Each client has its own digest, so that it finds the nodes' caches without it.
const SCRIPT_SOURCE = `return redis.call('incrby', KEYS[1], ARGV[1]) -- ${clientName}`;

/** @type {(addAmount: (key: string, amount: string) => Promise<unknown>, flushScripts: () => Promise<unknown>) => Promise<void>} */
async function checkScript(addAmount, flushScripts) {
  for (const expected of [2, 4]) {
    for (const key of KEYS) {
      assert.equal(await addAmount(key, "2"), expected);
    }
    await flushScripts();
  }
}

/** @type {(options: { storeClient: object, useRedisPackage?: boolean }) => Promise<void>} */
async function checkRateLimiter(options) {
  const limiter = new RateLimiterRedis({ points: 3, duration: 3600, ...options });
  const results = await Promise.allSettled(KEYS.map(() => limiter.consume(clientName)));
  assert.equal(results.filter((result) => result.status === "fulfilled").length, 3);
  assert.equal((await limiter.get(clientName)).consumedPoints, KEYS.length);
}

/** @type {() => Promise<void>} */
async function checkIoredis() {
  const client = /** @type {Cluster & Record<string, any>} */ (new Cluster(ADDRESSES));
  client.defineCommand("addAmount", { numberOfKeys: 1, lua: SCRIPT_SOURCE });
  await checkScript(
    (key, amount) => client.addAmount(key, amount),
    () => Promise.all(client.nodes("master").map((node) => node.script("FLUSH"))),
  );
  await checkRateLimiter({ storeClient: client });

  const subscriber = client.duplicate();
  await subscriber.subscribe(clientName);
  const received = once(subscriber, "message");
  await client.publish(clientName, "message");
  assert.deepEqual(await received, [clientName, "message"]);
  await Promise.all([client.quit(), subscriber.quit()]);
}

/** @type {() => Promise<void>} */
async function checkNodeRedis() {
  const addAmount = defineScript({
    SCRIPT: SCRIPT_SOURCE,
    NUMBER_OF_KEYS: 1,
    parseCommand(parser, key, amount) {
      parser.pushKey(key);
      parser.push(amount);
    },
    transformReply: (reply) => reply,
  });
  const client = await createCluster({ rootNodes: [{ url: `redis://${address}` }], scripts: { addAmount } }).connect();
  await checkScript(
    (key, amount) => client.addAmount(key, amount),
    () => Promise.all(client.masters.map(async (master) => (await client.nodeClient(master)).scriptFlush())),
  );
  await checkRateLimiter({ storeClient: client, useRedisPackage: true });
  assert.deepEqual(await client.multi().incr(KEYS[0]).get(KEYS[0]).exec(), [5, "5"]);

  const messages = new EventEmitter();
  const received = once(messages, "message");
  await client.subscribe(clientName, (message) => messages.emit("message", message));
  await client.publish(clientName, "message");
  assert.deepEqual(await received, ["message"]);
  await client.close();
}

/** @type {() => Promise<void>} */
async function checkGlide() {
  Logger.init("off");
  const { Exact } = GlideClusterClientConfiguration.PubSubChannelModes;
  const client = await GlideClusterClient.createClient({
    addresses: ADDRESSES,
    requestTimeout: 60_000, // The default of 250 ms is too short for a loaded test machine.
    pubsubSubscriptions: { channelsAndPatterns: { [Exact]: new Set([clientName]) } },
  });
  const script = new Script(SCRIPT_SOURCE);
  await checkScript(
    (key, amount) => client.invokeScript(script, { keys: [key], args: [amount] }),
    () => client.scriptFlush(),
  );
  assert.deepEqual(await client.exec(new ClusterBatch(true).incr(KEYS[0]).get(KEYS[0]), true), [5, "5"]);

  await client.publish("message", clientName);
  assert.equal((await client.getPubSubMessage()).message, "message");
  client.close();
}

/** @type {Record<string, () => Promise<void>>} */
const CHECKS = { ioredis: checkIoredis, "node-redis": checkNodeRedis, glide: checkGlide };
await CHECKS[clientName]();
console.log(`checked ${clientName}`);
