# idle-hung-disk: a node was ready though its post had timed out on its disk

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** An idle node's syncs hung. A post got 503 after 4.5 s, and `/readyz` was still 200.

**Cause.** A disk fails after 5 s. A page that waits makes the node unready after 3 s, but that time began only once the tail was synced.

**Fix.** A sync of the tail that has taken 3 s makes it unready too. A node that writes nothing still cannot know that its disk would hang.

**Test.** `LogAnswersTest.aNodeWhoseSyncsHangIsNotReadyOnceAPostHasTimedOut`.

**Cost.** None.
