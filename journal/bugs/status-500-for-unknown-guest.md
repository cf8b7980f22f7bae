# The status failed at a wiped node that had kept a guest's log

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `GET /v1/status` was a 500 for as long as the wiped node was cut off.

**Cause.** The receipts beside the key named the guest's log, but its invitation had gone with the data folder.

**Fix.** A log whose author is unknown counts as left to repair, and is not named.

**Test.** `NewMembersTest.aWipedNodeNamesNoLogOfAGuestThatItHasForgotten`, and its case.

**Cost.** None.
