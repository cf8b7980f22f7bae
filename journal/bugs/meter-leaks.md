# meter-leaks

**Found by** a model that measured the meter in a network namespace.

**How it showed.** A rate limit passed 120 of 2,000 SYNs from one address in 10 s.

**Cause.** A SYN counted as a repeat by its addresses and ports, and a flood soon uses a source port again. Of 500 SYNs from 50 ports, 53 passed.

**Fix.** A repeat must have the same sequence number too.

**Test.** `NftMetersIT.aFloodAtOnePortDoesNotPassAsRepeatsWhenItsSourcePortsRecur`

**Cost.** The set needs an `nft` that can join an integer into a key. Only 1.0.6 was tried.
