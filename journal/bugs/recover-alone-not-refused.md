# `recover` was taken with nobody in reach

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** It exited 0 at a node that had heard no seat.

**Cause.** The documented check was missing.

**Fix.** The route refuses until a majority has answered. The test covers the count, and not the route.

**Test.** `WaitingForSeatsTest`.

**Cost.** The command can no longer be given in advance.
