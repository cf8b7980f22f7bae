# outcomes-keep-out-import

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** After 1,000 outcomes, 9,500 denies did not fit an empty policy.

**Cause.** The command counted room by a rule of its own.

**Fix.** It uses the node's.

**Test.** `PolicyCommandsTest.outcomesTakeNoRoomFromAnImport`.

**Cost.** None.
