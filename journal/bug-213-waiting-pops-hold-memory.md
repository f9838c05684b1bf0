# Bug 213: waiting pops at a sink kept their reply reservations

- **Found by** an independent model that tested clients.
- **Symptom.** After five elements of 1 MB, 200 clients in `BLPOP` held 112 MB at an idle forwarding sink, and other commands got `TRYAGAIN`.
- **Cause.** Every waiter that saw an element reserved its size. Those that then got a null waited again with that charge.
- **Fix.** A pop releases the reservation before it waits.
- **Test.** `ForwardingTest.popReleasesItsReplyReservationWhenAnotherClientTakesTheElement`
- **Cost.** Each large element takes the second round trip again.
