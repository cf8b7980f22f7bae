# A late renewal undid a removal

**Found by** the model that had changed renewals, looking for the same mistake elsewhere.

**How it showed.** A renewal's draft that was published after its roster brought back a deny that had been removed meanwhile.

**Cause.** The roster voided the entry and its removal. The renewal was dated after the floor, and nothing was left to end it.

**Fix.** `policy publish` refuses a renewal from before the present roster whose entry the node no longer holds. `--revive` keeps the rescue after `--drop-policy`. The node refuses it too, unless it is posted with `revive=true`.

**Test.** `PolicyCommandsTest`, `KeyReplacementTest`.

**Cost.** None.
