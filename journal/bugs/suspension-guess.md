# suspension-guess

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** While most seats were down, a step of the clocks ended a block 50 s early, and an unreported suspension kept one for an hour too long. Both answers were `fresh`.

**Cause.** The two look the same. The nodes chose by the jump's length, and forgot that they had guessed.

**Fix.** They still choose, since the mesh needs one time, but keep and pass on the doubt. Earlier blocks end by the reading that keeps them longer, and their answers say `stale` in between.

**Test.** `WrongClocksTest`, `MeshClockTest`

**Cost.** After a real suspension a block can last a minute too long, marked. A jump of over a week is still taken for wrong clocks.
