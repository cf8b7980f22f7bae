# L18: a node that started while cut off gave no decision for 30 s, and no pooled block

**Found by** the outside checks of `237feff`, among the documented limits.

**How it showed.** It answered 503 for 30 s, although the cut might be hours old. After that it listed none of the blocks on its disk.

**Cause.** It could not be told from a node that was catching up, and showed its table only once it had.

**Fix.** A node that no majority has answered, and that has links to only a minority 10 s after its start, turns `stale`. It then shows its saved blocks too.
If its last page is over a minute old, nothing vouches for its clock. It then shows a copy, which it does not save, and reads the disk again once it is sure of the time. So a clock that is ahead ends no block for good.

**Tests.** `StartWhileCutOffTest`.

**Cost.** A saved block may have been lifted meanwhile, as at any stale node. In a mesh whose nodes start over 10 s apart, the first say `stale` where they said `syncing`.

**Left.** It needs those 10 s to find that it is cut off. It cannot tell a clock that is hours ahead from hours of being down, and shows no block then. Its enforcers keep what they had.
