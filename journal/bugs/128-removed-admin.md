# Bug 128: a removed admin's request still ran

- **Found by** an independent model that tested the fix of bug 53.
- **Symptom.** A request whose headers preceded the removal added a node 12 s later.
- **Cause.** That fix authenticated the headers and kept the result.
- **Fix.** The completed request is authenticated again.
- **Test.** `RequestBodyFilterTest.refusesARequestWhoseUserWasRemovedWhileItsBodyArrived`
- **Cost.** One more password check per request.
