# retirement-erases-debts

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** Retiring three sunk liars gave the fourth its weight back. New keys for all erased debts too, with no liar's help.

**Cause.** Emptying the history dropped the certified debts.

**Fix.** They weigh until the next history has progress, and a seat endorses none before the debts that it still finds are certified again.

**Test.** `RetirementAmnestyTest`, `NewKeysForAllTest`

**Cost.** While too few seats remember a debt to certify it, and too few have forgotten it to certify progress, evidence does not expire.
