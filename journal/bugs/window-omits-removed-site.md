# A loss window omitted the writes of a removed site

- **Found by** an independent model that read the code; a simulation script confirmed it.
- **Symptom.** An isolated site was promoted and acknowledged a write. After another promotion and `sink remove` of that site, the window was final and started 5 s after the write.
- **Cause.** A removed site counted as one that had answered.
- **Fix.** Only an answer narrows a window or makes it final.
- **Test.** `LossWindowTest.removalOfASiteIsNoAnswerFromIt`
- **Cost.** The window stays provisional if a site is removed before it has answered, as it already did for the former source.
