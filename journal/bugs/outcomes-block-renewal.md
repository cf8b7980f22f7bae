# outcomes-block-renewal

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** With over 5,000 outcomes, `policy renew` ran out of room before it had renewed any entry.

**Cause.** Each copy of an outcome took room, and outcomes were sent first.

**Fix.** Copies share one slot, and entries go first.

**Test.** `KeyReplacementTest.aFullRoomOfOutcomesIsRenewedAfterTheEntries`.

**Cost.** A room holds up to 100,000 changes from peers, where it held 20,000.
