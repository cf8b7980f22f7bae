# deny-private

**Found by** a model that followed the manual as a user.

**How it showed.** `policy deny` took a private network without a word.

**Cause.** Only `policy import` looked.

**Fix.** It says so before it signs. It does not refuse, since a fleet may mean it.

**Test.** `PolicyCommandsTest.aDenyOfPrivateAddressesSaysSo`.

**Cost.** None.
