# ring-certifies-nothing

**Found by** a model that wrote none of the code, recording clients under partial cuts.

**How it showed.** Seven nodes reached only their neighbours in a ring. All were `stale` for 79 s, and lifted nothing.

**Cause.** Pages and heartbeats also spread by sweeps, but a claim went only from its maker through one relay. Too few seats could endorse it.

**Fix.** A node asks a neighbour for a claim that it has heard that one endorse. It gets the signed claim, whose turn it checks as ever.
Endorsing the unsigned claims that are fetched for catching up was the other choice. That begins only at over f endorsers, and lets one maker fill its slot many times.

**Test.** `RingTest`

**Cost.** One message. Beyond the relay, a certificate takes 1.5 s more, and up to a heartbeat for each hop. Rings of over 14 were not run.
