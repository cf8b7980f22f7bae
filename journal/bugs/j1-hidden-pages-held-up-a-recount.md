# J1: liars' own pages kept every node stale after a recount

Who found it was not recorded.

**How it showed.** Simulated, 16 seats. A quorum of clears was acknowledged, one honest seat accused again, and all stopped before anyone had tallied. All 16 came back.
Three liars each hid one page of their own. All 13 honest nodes kept the block and said `stale`, which would have lasted until it ended, over an hour later.

**Cause.** [R4's fix](r4-pages-that-liars-hid.md) took every log that could not be read to its end for an accuser. Liars can make that so of their own logs with no seat away.

**Fix.** If those logs may all be liars', they count only if so many seats were silent that they may be all the honest holders of a page. Else an acknowledged page would have been read.

**Test.** `SteeredRecountTest.pagesThatOnlyLiarsHoldKeepNobodyStale`. It passes before R4's fix, and fails with that alone.

**Left.** Above 32 seats two silent seats are that many: [J3](j3-absent-liars-hold-up-a-recount.md).
