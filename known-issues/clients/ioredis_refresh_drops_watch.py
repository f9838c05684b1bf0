"""ioredis watches a key, a returning node takes over its slot, and ioredis refreshes its slot map. Another client then changes the key.
Expected: the transaction aborts. --control leaves the node stopped."""

import subprocess

from common import Deployment, require_equal, run_main, wait_until

CLIENT_SOURCE = """
const {Cluster} = require('ioredis');
const {once} = require('events');
(async () => {
  const client = new Cluster([{host: '127.0.0.1', port: Number(process.argv[1])}], {
    retryDelayOnFailover: 0,
    redisOptions: {commandTimeout: 5000, autoResendUnfulfilledCommands: false},
  });
  console.log(await client.watch('gold'));
  await once(process.stdin, 'data');
  await new Promise(resolve => client.refreshSlotsCache(resolve));
  const gold = await client.get('gold').catch(String);
  console.log(gold);
  await once(process.stdin, 'data');
  console.log(gold === '100' && JSON.stringify(await client.multi().set('gold', gold - 30).exec().catch(String)));
  process.exit(0);
})();
"""


def run_scenario(control: bool) -> str | None:
    with Deployment(1, 3, "cluster.partition_count=3") as deployment:
        returning_name = deployment.find_leader("site-a-1", "gold")
        other_name = next(name for name in deployment.nodes if name != returning_name)

        def run_at_leader(*command: object) -> object:
            return deployment.connect_node(deployment.find_leader(other_name, "gold")).run_command(*command)

        require_equal(run_at_leader("SET", "gold", 100), "OK", "SET")
        deployment.run_local("node", "kill", returning_name)
        wait_until(lambda: run_at_leader("GET", "gold") == "100", "another node leads the key")
        command = ["node", "-e", CLIENT_SOURCE, str(deployment.get_port(other_name))]
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            require_equal(client.stdout.readline(), "OK\n", "WATCH")
            if not control:
                deployment.run_local("node", "start", returning_name)
                wait_until(
                    lambda: all(deployment.find_leader(name, "gold") == returning_name for name in deployment.nodes),
                    "every node knows that the leader has returned",
                )
            print("get", file=client.stdin, flush=True)
            print("GET returned", client.stdout.readline().strip())
            require_equal(run_at_leader("INCRBY", "gold", 1000), 1100, "INCRBY")
            print("EXEC returned", client.communicate("exec\n", timeout=60)[0].strip())
        finally:
            client.kill()
        gold = run_at_leader("GET", "gold")
    return None if gold == "1100" else f"EXEC committed although its watched key had changed: gold={gold}, expected 1100"


if __name__ == "__main__":
    run_main(run_scenario)
