# OA7: a crash just after a start flushes BIRD. Open

**Found by** an independent tester of the operator's tools and the connectors, on real processes.

**How it showed.** A node with 20,000 blocks was restarted, and got SIGKILL as its BGP session came up. BIRD had no routes until the node ran again, or 15,000 if the kill came 0.1 s later. SIGTERM did no harm.

**Cause.** When a session ends, BIRD drops the routes of the session before that it has not announced again (RFC 4724, 4.2). Routes can be announced only once the session is up, so there is always such a moment.

**Tried, and left out:** announcing all in one step, not in slices. With a real BIRD, all three early kills still left no route, and new blocks would wait for each renewal.
Long-lived graceful restart (RFC 9494) was not tried. It withdraws stale routes from routers that lack it.

**Test.** `EnforcerTest.norDoesACrashAsTheSessionBegins`, then expected to fail.

## The second attempt

Long-lived graceful restart was built (commit `32991bcf`). The node offered it only if BIRD did. The routes went into tables of their own, and a pipe took the stale mark off on the way to the main ones, so that other routers would keep them.
With a real BIRD 2.0.12, four sessions in a row that each announced one route left all four, which would have ended Q10-told too.

But the test hung. After those sessions BIRD used a whole core, marked no more routes as stale, and did not end on SIGTERM. Presumably it loops on a route that is stale already; that was not traced, and no later BIRD was tried.
A hung router is worse than a gap, so it was taken out. `BirdIT.aRouteOutlivesOneSessionButNotTheNext` replaces both tests that were expected to fail, and both cases are in `docs/limits.md`.
