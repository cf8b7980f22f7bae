# deny-ends-allow

**Found by** a model that followed the manual as a user.

**How it showed.** An hour's deny ended a lasting allow for good, and said so only afterwards.

**Cause.** The command compared the policy before and after publishing.

**Fix.** It says so before it signs or sends, and the draft shows it to each signer. That the allow ends is the documented rule, and stays.

**Test.** `PolicyCommandsTest.aDraftThatWouldEndAnAllowSaysSoToItsAuthorAndToWhoeverSigns`.

**Cost.** None.
