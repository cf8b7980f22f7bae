# cap-drops-deny-at-restart

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A restart took a deny out of a full firewall.

**Cause.** All that was inherited ranked as a block.

**Fix.** A deny ranks as a deny, inherited or not.

**Test.** `SelectionTest`

**Cost.** None.
