# TLS, identities and credentials

## Problem

No port was encrypted or authenticated, so a node could leave loopback only on a trusted network. TLS
sits on the path of 1.5 million reads/s, so its CPU cost matters.

## TLS provider

Three one-node sites with `node.cores = 2`: plaintext, the JDK's provider
(`-Dio.netty.handler.ssl.noOpenSsl=true`) and BoringSSL through netty-tcnative. `valkey-benchmark -t get
-d 2048 -r 1000 -c 50` ran against all three at the same time, after a warm-up of 340,000 requests. The
figure is the node process's user and system CPU time, in microseconds, on an AMD EPYC.

| Per | Plaintext | JDK | BoringSSL |
|---|---|---|---|
| GET, pipeline of 16 (160,000 per run) | 5.7, 4.6, 4.4 | 11.3, 9.2, 8.4 | 6.3, 5.7, 6.1 |
| GET, no pipeline (40,000 per run) | 21.0, 19.5, 20.3 | 29.0, 29.8, 43.0 | 31.8, 21.8, 33.3 |
| Connection with a full handshake (200 per run) | | 10,500, 11,600, 17,650, 14,150 | 4,700, 3,950, 5,100, 5,600 |

The machine's load average was about 175 on 32 cores, and the runs were short, so compilation is part of
the figures, most of all for handshakes. A first attempt with longer runs timed out. Only the ordering
is reliable: with pipelining, BoringSSL adds about 1 µs to a read and the JDK about 4.5. Without it, the
runs overlap and decide nothing.

BoringSSL is the default on Linux x86-64. Elsewhere Netty falls back to the JDK, and the node logs which
one it uses. Not measured: the cost on peer connections, and the bytes that TLS adds on the link, which
are 22 per record by the protocol's definition.

## Identity

- Host name verification between nodes was rejected. Sites reach each other through proxies and NAT, and
  a host name does not say which site its holder may claim to be.
- One intermediate authority per site would need each site's authority at every other site, or name
  constraints. A URI in the certificate needs neither, and an organization's own authority can issue it.
- Both ends check it. If only the accepting end did, the source would stream its data to any node of the
  deployment that answered on a sink's address.
- The peer check was first in the handshake's parser. A second protocol on that port would have bypassed
  it, so it moved into `SingleSiteNetwork`, below every parser.
- `Connection.getCertifiedSite` has no default, so a decorator that forgets it does not compile.

## Credentials

- HTTP Basic rather than a bearer token or a client certificate: browsers, curl and Prometheus support it
  without a login page or a session. Browsers resend it, which makes the cross-origin check essential.
- Passwords are generated, so an unsalted SHA-256 suffices. A slow hash would let anyone who reaches the
  port spend an event loop's time.
- Reload polls the files' contents. A signal needs an extra step on each host, and modification times miss
  restored files. A key and its certificate cannot be replaced atomically, so a pair that does not match is
  ignored until it does.
- The ports answer plaintext with an error before the TLS handler sees it. The client learns the cause, and
  no TLS exception can quote its password.
- `init` uses Bouncy Castle in the command-line module. `keytool` would need several JVM starts for each
  node, and it does not write PEM keys.

## Fuzzing

`ParserFuzzer` mutates inputs and keeps those with a new outcome; the tests assert that it reached every
message type. It is seeded and needs no agent, so it runs in the ordinary suite. At 50,000 inputs for each
parser it found no fault. It covers parsing, not the handling of well-formed messages with wrong content,
which only an authenticated node can send.
