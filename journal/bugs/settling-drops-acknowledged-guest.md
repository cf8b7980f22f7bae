# settling-drops-acknowledged-guest

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** Four of 7 seats acknowledged a guest's entries in a cut. One was wiped, and then voted with the other three and the thief for a second key. All answered 404.

**Cause.** [Only settled places](guest-place-stolen.md) were kept beside the key, but receipts are given before a place is settled.

**Fix.** Unsettled ones are kept there too.

**Test.** `GuestPlacesTest.aWipeMakesNoSeatForgetAPlaceThatIsNotSettledYet`, which failed before.

**Cost.** None. If both keys have had pages acknowledged, the log is split as by a stolen key: [split-unreadable](split-unreadable.md).
