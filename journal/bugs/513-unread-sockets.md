# Bug 513: an event loop left its sockets unread for 1 s

- **Symptom.** A task queue that never emptied delayed messages by 978 to 1,004 ms. Followers campaign after 0.8 s.
- **Cause.** Netty runs tasks for up to 1 s between two polls by default.
- **Fix.** 10 ms on the consensus, link and client loops. Netty reads its clock after every 64 tasks, so that many still run.
- **Test.** `EventLoopFairnessTest` counted 895 tasks of 1 ms in one iteration without the fix, and permits 64.
