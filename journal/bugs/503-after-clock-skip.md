# 503-after-clock-skip

**Found by** a test that failed now and then.

**How it showed.** A lone node that was paused as it started answered 503 long after its 10 s of syncing.

**Cause.** Only a tick ended `syncing`, and a request could come first.

**Fix.** Asking for the condition ends it too, as it already ended `fresh`.

**Test.** `RestartedNodesTest`

**Cost.** None.
