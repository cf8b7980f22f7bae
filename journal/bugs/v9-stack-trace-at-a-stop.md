# V9: a stack trace on SIGTERM

**Found by** an independent check on real processes.

**How it showed.** In the black-box check, 2 of 20 nodes that were being stopped logged "Failed to register an accepted channel" with a stack trace. Both exited 0.

**Cause.** Another thread began to shut the API's event loop down while that loop was still accepting.

**Fix.** The loop closes its listeners and begins its own shutdown, in one task.

**Test.** `ServerTest.aClientThatConnectsAsTheServerStopsCausesNoStackTrace`. **Cost.** None.
