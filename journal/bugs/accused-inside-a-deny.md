# accused-inside-a-deny

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A /24 in a denied /16 turned from `denied` to `watch` when it was accused.

**Cause.** The deny showed only in place of `none`.

**Fix.** It shows in place of `watch` and `limit` too.

**Test.** `PolicyTest.aWatchedPrefixInsideADenyIsDenied`.

**Cost.** None.
