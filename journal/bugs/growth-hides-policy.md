# growth-hides-policy

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Three seats with 10,000 entries grew to nine, and the founders were cut off while the new seats still fetched the policy. Those said `fresh`, lacked 1,080 entries, and blocked 22 allowed networks.

**Cause.** A quorum of one roster need not meet the next's. A seat doubted its policy only if seats had left. A new one counted as intact, so six of them bore out each other's incomplete sets.

**Fix.** A new seat says that it may lack changes, from its first start, and again if it begins to count without having met a wide majority for 10 s. That is the flag of a seat that lost its policy. Old seats need not doubt: those that lack a change are no more than the larger roster allows for.

Making the roster wait for the policy was weighed, and not built. It needs a wide majority of the old roster, which a retirement of dead seats lacks.

**Test.** `NewSeatsPolicyTest.newSeatsThatCountBeforeTheyHaveThePolicyAreNotFreshWithoutIt`, which failed before.

**Cost.** If most seats are new and count before they have the policy, the mesh is `stale` until all seats have met, or the absent ones are retired.
