# bridged-limits

**Found by** the model that fixed [bridged-traffic-passes](bridged-traffic-passes.md).

**How it showed.** A limited prefix crossed a bridge at any rate, and shadow mode did not count what crossed.

**Cause.** Those tables had no chains at the ports, which would have seen twice what comes over a bridge to this machine.

**Fix.** They have them, and their chain at prerouting passes over what comes from a bridge, or from a VLAN or macvlan on one. It does the same for a flowtable's devices, whose packets a limit had metered twice.

**Cost.** A packet that enters two bridges of one machine is metered twice. By reading, what IPsec unpacks from a bridge's packets is no longer metered. A new port is unmetered for up to a second. The kernel of the tests has no VLANs, so that part is untried.

**Test.** `NftablesRepairIT.aLimitHoldsAcrossABridge`, `shadowModeCountsWhatCrossesABridge` and `andOnlyOnceWhatEndsAtIt`.
