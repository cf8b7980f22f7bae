# green-while-out-of-reach

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** "Support within reach" was green above "A block is out of reach".

**Cause.** The light knew of the threshold, and not of the majority that a certificate needs.

**Fix.** It follows the node's warning too.

**Test.** `ConsoleChangesTest.withoutAMajorityTheLightIsRed`

**Cost.** None.
