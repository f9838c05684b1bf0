// @ts-check
// Usage: node write-and-wait.js HOST:PORT TIMEOUT_MILLIS
// Writes ten keys with ioredis, and prints the reply to a WAIT after each.
import { Cluster } from "ioredis";

const [address, timeoutMillis] = process.argv.slice(2);
const [host, port] = address.split(":");
const client = new Cluster([{ host, port: Number(port) }]);
for (let index = 0; index < 10; index++) {
  await client.set(`ioredis:${index}`, timeoutMillis);
  console.log(String(await client.wait(1, timeoutMillis)));
}
client.disconnect();
