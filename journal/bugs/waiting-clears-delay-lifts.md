# waiting-clears-delay-lifts

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** With two of 7 seats stopped, two cleared 100,000 prefixes. A block that all five then cleared lifted after 17 to 27 s.

**Cause.** All lifts were reviewed in one round, and more clears were noticed only at a lift's next turn.

**Fix.** Half the reviews go to those that have gained clears in the last 4 s. A lift that leaves those turns its alert on again.

**Test.** `SplitLiftsTest.liftsThatWaitDelayNoOther`

**Cost.** A clear that is too weak or too old to move the quorum's time raises no alert. If that one decides, the lift still waits for its turn, with its block marked.
