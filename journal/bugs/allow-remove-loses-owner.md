# allow-remove-loses-owner

**Found by** a model that wrote none of the code, reading the earlier fixes.

**How it showed.** After `allow remove`, the file belonged to the node's user.

**Cause.** A removal renames a new file over the old.

**Fix.** The new file gets the old one's owner and group. Where the node may not do that, it turns the line into a note in place.

**Test.** `LiveAllowlistTest.aRemovalKeepsTheOwner`, `inAnotherUsersFileARemovedLineBecomesANote`

**Cost.** Such a note stays, less its first character. A file that the node can replace but not write still changes its owner.
