# bridged-traffic-passes: a bridge forwards before prerouting

**Found by** a model that wrote none of the code, testing the enforcers on real packets.

**How it showed.** On a transparent bridge without br_netfilter, a blocked source's packets passed, and the status was clean.

**Cause.** The only chain was at `inet` prerouting, which bridged packets never reach.

**Fix.** Each port of a bridge gets an ingress chain, as the devices of a flowtable do. It shares the sets, which a table of the `bridge` family could not. Ports are read every second, and a chain that comes or goes does not refill the sets. If the kernel refuses such a chain, the rest is enforced and the status says so.

**Cost.** A packet that comes over a bridge to this machine is looked up twice, and each change of ports costs a run of `nft`. Limits and shadow mode [followed later](bridged-limits.md).

**Test.** `NftablesRepairIT.aBridgeThatIsAddedLaterPassesNoBlockedPacket`.
