# V15: all nodes were stale for 4 s when one was paused. Open

**How it showed.** In an outside audit of `05c38c7c`, with 7 real nodes of which one lied, a node was paused 6 s after another's full disk had been cleared. Within 2 s the other six said `stale`, for 3 to 5 s. No answer was wrong.
The cores were shared with two other meshes and the test suite. It was run once.

**Cause.** Not traced. A node turns stale after 8 s, so each had been behind, or waiting for something, since before the pause.

**Test.** None yet.
