# H5: liars alone could make every seat answer for every block

**Found by** [an independent review](../review-held-back.md).

**How it showed.** Above 300 seats. Liars cleared a block, and one of them then forked. The block counted as contested with no honest clear, so every seat answered, and told all that it had kept quiet.
At 3,000 seats liars can clear 50,000 blocks at once, and the answers would cost each honest seat twice its quota's burst (model).

**Cause.** A forker is granted a verdict on everything, and its own clear was counted as well.

**Fix.** A contest counts each forker once.

**Test.** `ContestsTest.aForkerCountsOnceTowardsAContest`.

**Cost.** One more pass over the clears in a review, where they are near the floor.

**What is left.** With one honest clear, liars just under 20% still make a contest. It costs each of them 1 unit of quota, and each honest seat 2 or 4 and what it had kept quiet.
At about 80 such prefixes a second, honest sensors would be refused with 429 (model, not run).
