# allow-breaks-linked-file

**Found by** a model that wrote none of the code, testing under stress.

**How it showed.** After one `allow add`, edits of a deployed file that the allowlist linked to were ignored.

**Cause.** The new file was renamed over the link.

**Fix.** The link is resolved first, and the mode is kept.

**Test.** `LiveAllowlistTest.changesGoThroughALinkAndKeepTheMode`.

**Cost.** If the deployed file cannot be written, the change is not saved, and says so.
