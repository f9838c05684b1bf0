# Bug 450: a sink that a promoted site had paused left two sources

- **Found by** `SingleWritableSite`, seed 200000058 at 8b5ba36.
- **Symptom.** Site C was promoted while it was cut off, and paused site B. B then reached both C and the former source A, whose link to C stayed cut. A and C both acknowledged writes for as long as that lasted.
- **Cause.** A site learns of a claim from `Open`, which a paused sink never gets. [Bug 79](079-paused-sink-does-not-fence.md) covered only the source with the lower epoch.
- **Fix.** A source announces its claim in reply to a probe's answer whose position is in none of its epochs. The sink then decides as for an `Open`: it accepts the claim and fences A, or forwards it to A, which raises its epoch.
- **Test.** `UnknownProgressTest.sinkThatAPromotedSiteHasPausedLeavesOneSource`; both cases timed out with two sources.
- **Cost.** One packet per second and partition while such a sink is paused. No format changes.
