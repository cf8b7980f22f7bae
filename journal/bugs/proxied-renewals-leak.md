# Behind a proxy, renewals let blocked packets pass

**Found by** a model that wrote none of the code, testing the fixes of the bouncers.

**How it showed.** Behind a proxy that adds `X-Forwarded-For`, the firewall bouncer in `nftables` mode passed 21% of blocked packets for two minutes.

**Cause.** That mode needs a deletion and an addition for each renewal. With no connection to go by, the node repeated both in every answer for 125 s, in case there were replicas.

**Fix.** A bouncer is known by the address that the proxy names. That machine gets a deletion in as many answers as bouncers have started on it, and at least in one. Additions are repeated as before.

**Test.** `DeviceDriftTest.eachBouncerOfAMachineThatAProxyNamesDeletesOnceForARenewal`, and `lab/cases/connectors/proxied-renewals-leak.py`.

**Cost.** Several such firewalls that share a key and a NAT, behind a proxy too, count as one if the node has not seen them start. That is part of [pooled-proxy-hides-replicas](pooled-proxy-hides-replicas.md).
