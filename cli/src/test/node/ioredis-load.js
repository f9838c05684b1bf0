// @ts-check
// Usage: node ioredis-load.js HOST:PORT
// Writes new keys with enableAutoPipelining until the key "stop" exists, and prints the error counts.
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const INTERVAL_MILLIS = 4;
const WRITES_PER_INTERVAL = 4;

const cluster = new Cluster([`redis://${process.argv[2]}`], { enableAutoPipelining: true });
/** @type {Record<string, number>} */
const errorCounts = {};
/** @type {(error: Error) => void} */
function countError(error) {
  errorCounts[error.message] = (errorCounts[error.message] ?? 0) + 1;
}

const requests = [];
let stopped = false;
await cluster.set("started", "1");
for (let round = 0; !stopped; round++) {
  for (let index = 0; index < WRITES_PER_INTERVAL; index++) {
    requests.push(cluster.set(`load:${requests.length}`, "value").catch(countError));
  }
  if (round % 250 === 0) {
    requests.push(cluster.exists("stop").then((count) => (stopped ||= count > 0), countError));
  }
  await sleep(INTERVAL_MILLIS);
}
await Promise.all(requests);
cluster.disconnect();
console.log(JSON.stringify(errorCounts));
