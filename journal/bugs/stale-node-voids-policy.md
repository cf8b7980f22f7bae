# stale-node-voids-policy

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** At a node that was cut off, `policy renew` found nothing to renew and `roster publish` nothing to lose. A confirmed allow was void after the heal.

**Cause.** Both took one node's policy for the mesh's.

**Fix.** They and `policy import` wait until the node holds all that W seats held after the command began, or refuse. A look at `stale` alone would have left 10 s.

**Test.** `PolicyCommandsTest.nothingIsWorkedOutFromThePolicyOfANodeThatHasJustBeenCutOff`.

**Cost.** About a second for each, and none works at a stale node, except with `--drop-policy`. A node of an older version can only be asked whether it is stale.
