# The package, tokens and TLS

*Status: stands. Subject: operating.*

A node had to be built from a clone, ran as whoever started it, and had one kind of token, sent in the
clear. Nothing here was chosen by a benchmark, and the alternatives were not built.

## Choices

**TLS is a second port.** The plain port stays on loopback, and the config refuses to move it. With one
port that speaks TLS, every local client would have to trust a certificate made out to another name.
Using the node's Ed25519 key would need no certificate, but browsers do not take such keys, and the
console is a client. Handshakes run on a thread of their own, since anyone can start one.

**Three kinds of token, not two.** A sensor must write, but it also parses what attackers send. With
a full token it could allow `0.0.0.0/0`. A route that is not a `GET` needs the full token unless it is
listed, so a new one starts out closed.

**A shell script and `dpkg-deb`.** The work is `jlink` and copying files, and `jpackage` would add
neither a user nor a sandbox. The package is 50 MiB, and 108 MiB unpacked, of which the runtime is 72;
the JDK is 303. The runtime's list of authorities is left out, since it is the build machine's.

**Native libraries are unpacked into the package.** Left in their jars they are run from `/tmp`, which
the unit forbids. If they cannot load, the node falls back to slower signatures, so `PackageIT` looks at
what the process has mapped.

**The package makes tokens but no key.** Machines cloned from one image would share a key, and fork its
log. They do share tokens, which harms less, and the guide says to replace them.

## Following the documents

Real processes, by hand. One node was a bare Debian 12 under QEMU, with systemd 252, no Java and no route
out. Five more ran from the unpacked package in a network namespace. The run covered install, purge,
upgrade, TLS, the sensor's unit, the nftables enforcer under its drop-in, and each procedure of the
runbook, except a change of protocol or disk version and the loss of 20% of the seats.
`systemd-analyze security` there gave 1.1 of 10 for a sensor, and 1.6 for a node that may use nftables.

| what went wrong | now |
|---|---|
| The runtime lacked `java.xml`, which `jdeps -summary` had not shown for Jackson. `roster create` failed | It is there, and `PackageIT` follows the guide |
| A node with another seat's key started at once, and could have forked that seat's log | It refuses, if the roster has another seat at its address |
| A node that listened on the wrong port, or on loopback, said nothing | A warning |
| A roster took two seats at one address, and `0.0.0.0` | Refused |
| A spreadsheet's CSV was refused for its invisible first character | Taken |
| Retiring a site took a command for each seat, and left 4 seats without a word | `--site`, and a warning |
| `repmesh log` could not find a retired key, just when its log is wanted | It takes the whole id |
| A refused handshake could put Netty's stack trace in the log | That logger is turned down |
| A sensor's unit without its file failed with "unavailable resources" | It names the file |
| A lost disk took the entries of `allow add` with it | Still so. The runbook has a step for it |
| A retired node, or one of another mesh, is not told why its calls fail; only its peers log it | Still so. The runbook says where to look |

QEMU had to emulate the processor, so a start took minutes and no timing means anything. With two
emulated processors the JVM crashed twice in its own compiled code, and systemd started it again. That
looks like the emulator, and was not seen in the one start with one processor, but it was not traced.
