# A confirmed invitation was on one disk only

**Found by** a model that wrote none of the code, reading the rules of membership.

**How it showed.** A sponsor confirmed an invitation just after it was cut off, and then lost its data folder. No node let the guest in.

**Cause.** The answer waited only for the sponsor's own sync.

**Fix.** It also waits until two other seats offer a digest with the invitation, or one in a mesh of three. No message is new.

**Test.** `LostInvitationTest`.

**Cost.** A few ticks for each invitation, and a 503 in a cut.
