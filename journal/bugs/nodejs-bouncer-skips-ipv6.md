# nodejs-bouncer-skips-ipv6: a bouncer enforced no IPv6 range, and nothing said so

**Found by** a model that wrote none of the code, reading the sources of bouncers.

**How it showed.** With the Node.js bouncer in stream mode no /48 was blocked, and the status was clean.

**Cause.** It looks an IPv6 client up only by its address. A /48 cannot be expanded.

**Fix.** The status names the bouncer and a range that it lacks, and says to use live mode. This goes by its name, since its requests do not differ.

**Cost.** Another bouncer with this fault is not recognised.

**Test.** `BouncersTest.anIpv6RangeThatABouncerSkipsIsNamed`.
