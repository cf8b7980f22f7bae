# A wiped sponsor gave a guest's place twice

**Found by** a model that wrote none of the code, testing the fixes to the policy and invitations.

**How it showed.** A fresh seat answered 404 for a confirmed guest's log. It held an earlier invitation to that place, which had failed.

**Cause.** The sponsor's invitations were only in its data folder.

**Fix.** It keeps them beside its key too, with the proofs of forks.

**Test.** `LostInvitationTest`, and its case.

**Cost.** One more sync for each invitation.
