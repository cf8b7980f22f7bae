# Y4: a confirmation that was refused as never logged appeared after all

**How it showed.** A node's clock jumped ahead, so it was `stale` for a round trip. A retry of a confirmation was told that no try of it would appear, and the first try was then logged. The simulator found it.

**Cause.** Requests that wait for a page outlast a doubt of the time. The refusal looked for earlier tries everywhere but among those.

**Fix.** It looks there too, and then says that an earlier try may appear. It costs nothing.

**Test.** `RetryInADoubtTest`.
