# L18: a node that started while cut off gave no decision for 30 s, and no pooled block

**How it showed.** It answered 503 for 30 s, although the cut might be hours old. After that it listed none of the blocks on its disk.

**Cause.** It could not be told from a node that was catching up, and showed its table only once it had.

**Fix, in part.** A node that no majority has answered, and that has links to only a minority 10 s after its start, turns `stale`. If its last page vouches for its clock, it then shows its saved blocks too.

**Tests.** `StartWhileCutOffTest`.

**Cost.** A saved block may have been lifted meanwhile, as at any stale node. In a mesh whose nodes start over 10 s apart, the first say `stale` where they said `syncing`.

**Left.** It needs those 10 s to find that it is cut off. And if its last page is over a minute old, it still shows no saved block (`itShowsItsSavedBlocksAfterALongerCutToo`, marked): a clock that is ahead
would end them all, on the disk too. Its enforcers keep what they had. Ending holds by the last stamp plus the uptime, which is never ahead, should mend that. It was not tried.
