# One guest could cut off the other guests of its seat

Who found it was not recorded.

**How it showed.** From reading, and then in a test: a guest that sent a forgery every 4 s, or flooded, left the other seven unheard.

**Cause.** A seat's guests share one ration, so that a liar gains little by having many. They shared its loss too.

**Fix.** A forgery costs only the guest that sent it. A guest that has used less than its eighth of the ration is heard and served whatever the others
have used. A lone guest still has the whole.

**Tests.** `RationsTest.aGuestThatForgesOrFloodsDoesNotCutOffTheOthersOfItsSeat`, and `theGuestsOfASeatTogetherGetNoMoreThanItDoes` for the bound.

**Cost.** A liar's guests can take up to two rations in one burst, and have eight forgeries checked in 4 s where it was one.

**Left.** Beside a flooder, a guest catches up at an eighth of the speed.
