# Going back did not start

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** The earlier version refused the roster in `newest-roster`.

**Cause.** The steps did not name that folder.

**Fix.** They now do.

**Test.** None: only the manual changed.

**Cost.** None.
