# Release check of 0.4.0

Each row is one run on a host with 32 cores whose load average was 100 to 300, so no latency here is a figure of the product.

## Upgrade from 0.3.0

Three sites of three processes came from the `init` of 0.3.0, with TLS, 24 partitions and a queue of 4 MiB, so that both sinks needed a fullsync.
The [documented steps](../../docs/operating/upgrade.md) ran with the release archive, and with SIGTERM in place of systemd.
Eight clients wrote throughout: `SET`, `DEL`, `INCR`, a script on two sets, and `HSET`, `RPUSH` and `ZADD` on collections that exceeded 64 KiB before the upgrade.
At the end, every key and element at each site was compared with the clients' record.

| Build | Acknowledged writes | Failed or unknown, while the source was stopped | Wrong or missing |
|---|--:|--:|--:|
| `cdc67772` | 165,719 | 1,061 | 0 |
| `798439f5` | 155,582 | 1,336 | 0 |

The comparison reported a write that was added to the record on purpose. `CrashUpgradeCheck` and `UpgradeCheck` pass at `798439f5`. One case of the latter
first failed in its own setup, because it sent this release's `link heal` to the link emulator of 0.3.0.

## A fresh clone on two cores

| Command | Result |
|---|---|
| `bin/headwater demo` | Exit code 0 after 117 s, the build included, with Maven's downloads cached |
| `scripts/test` | Stopped after an hour on two shared cores. The first 253 of 349 test classes had passed, with 3,052 tests. It did not reach the system tests of `cli`. |

## The archive

`bench` ran from the extracted archive, outside the checkout. The quick profile's 500,000 keys took 9.7 GB of disk, so these runs have fewer.
Neither had a wrong answer, and all sites were equal. Neither is valid.

| Options | Cores | Catch-up | Missed conditions |
|---|--:|--:|---|
| `--keys 150000 --node-memory 1280MiB` | 8 | 20 s after a cut of 120 s | Write p99 143 ms; read p99 83 ms |
| Those of the [fullsync under load](../decisions/catch-up-progress.md#results), and `--node-memory 1GiB` | 4 | 40 s after 90 s | Write p99 266 ms; read p99 193 ms; a queue of 1.9 MB against a bound of 0.72 MB, only in the first second after the preload. A second run stayed within it. |
