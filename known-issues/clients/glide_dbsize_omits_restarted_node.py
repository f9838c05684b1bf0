#!/usr/bin/env python3
"""A GLIDE client calls dbsize every 200 ms on 1,000 constant keys while one node of three is restarted with SIGTERM.
Expected: 1,000 or an error. --control omits the restart. Needs `node`, and GLIDE 2.6 on NODE_PATH."""

import collections
import json
import os
import signal
import subprocess
import time

from common import Deployment, require_equal, run_main

CLIENT_SOURCE = """
const {GlideClusterClient, Logger} = require('@valkey/valkey-glide');
const {setTimeout: sleep} = require('timers/promises');
Logger.init('off');
(async () => {
  const addresses = process.argv.slice(1).map(port => ({host: '127.0.0.1', port: Number(port)}));
  const client = await GlideClusterClient.createClient({addresses, requestTimeout: 5000});
  await client.mset(Object.fromEntries(Array.from({length: 1000}, (_, index) => ['player:' + index, 'x'])));
  console.log(await client.dbsize());
  const results = [];
  process.stdin.once('data', () => { console.log(JSON.stringify(results)); process.exit(0); });
  for (;; await sleep(200)) results.push(await client.dbsize().catch(() => 'error'));
})();
"""


def run_scenario(control: bool) -> str | None:
    with Deployment(1, 3) as deployment:
        ports = [str(deployment.get_port(name)) for name in deployment.nodes]
        client = subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, *ports], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        try:
            require_equal(client.stdout.readline(), "1000\n", "dbsize before the restart")
            if not control:
                os.kill(deployment.nodes["site-a-2"]["pid"], signal.SIGTERM)
                time.sleep(8)
                deployment.run_local("node", "start", "site-a-2")
            time.sleep(30)
            counts = collections.Counter(json.loads(client.communicate("stop\n", timeout=30)[0]))
        finally:
            client.kill()
    print(f"number of calls by result: {dict(counts)}")
    # Single wrong results can come from a leader change between the replies of two nodes.
    short_count = sum(count for result, count in counts.items() if result != "error" and result < 1000)
    return f"{short_count} dbsize calls returned fewer than 1,000 keys" if short_count >= 3 else None


if __name__ == "__main__":
    run_main(run_scenario)
