# Bug 261: a gateway cut off from its site caused 4.5 s of lag

- **Found** as a remainder of [bug 137](137-gateway-cut-from-peers.md), and reproduced in the simulation.
- **Cause.** The gateway kept its known leaders for 2 s, and reported them missing after another 2 s. Sessions then had to detect their lost packets.
- **Fix.** A gateway that hears from no node of its site for 0.5 s reports every partition as unroutable. The sender dials another at once, and restarts its sessions there.
- **Test.** `HungNodeLagTest.staysWithinTwoSecondsWhileOneGatewayIsCutOffFromItsSite`: the highest lag of 60 seeds fell from 4.71 to 1.80 s.
- **Cost.** A stall of 0.5 s in a gateway's consensus thread restarts the sessions that pass through it.
