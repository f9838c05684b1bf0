# Bug 213: waiting pops at a sink kept their reply reservations

- **Found by** an independent model that tested clients.
- **Symptom.** After five elements of 1 MB, 200 clients in `BLPOP` held 112 MB at an idle forwarding sink, and other commands got `TRYAGAIN`.
- **Cause.** Every waiter that saw an element reserved its size. Those that then got a null waited again with that charge.
- **Fix.** A pop releases the reservation before it waits. With that alone, 4,000 waiters still got 10,000 `TRYAGAIN`s for 200 elements,
  because each attempted every element. A node now starts only as many attempts after periodic reads as the key has elements.
  That was not enough: each refused client sent a new pop, whose first attempt kept the source overloaded, and 3 of 200 elements ended in an unknown outcome.
  So a pop that finds other waiters at a sink starts with the read, and asks the source at the latest at its timeout. Three runs then had no error.
- **Test.** `ForwardingTest.popReleasesItsReplyReservationWhenAnotherClientTakesTheElement` and `waitingPopsForwardOneAttemptPerElement`
- **Cost.** Each large element takes the second round trip again. A pop behind other waiters sees an element only once it has reached the sink.
