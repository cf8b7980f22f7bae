# An upgrade after new keys waited for every seat

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two seats had got new keys under `32a8cf83`, whose policy was empty. After the upgrade, 5 of 7 stayed `stale`.

**Cause.** That version never saved an empty policy, so those keys passed for new.

**Fix.** A key that has saved a tail is not new. A first cure went by the saved time, and broke when new keys began to take that over.

**Test.** Its case, which needs the earlier release.

**Cost.** None.
