#!/usr/bin/env -S python3 -B
"""A node enforces with nftables on a machine with 100 bridge ports (VLANs, VMs or containers). Blocks hold across the bridge. Then one IPv6 address
within a blocked /48 is allowed. Right (promises 5 and 216; enforcing.md: "blocks also cover packets that cross a bridge"): the other blocks still hold.
control: 20 ports."""
import socket, struct, time
from kit import CONTROL, NFTABLES, mesh, need, now, run, say, sh, within

PORTS = 20 if CONTROL else 100


def frame(source: str) -> bytes:
    ip = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 28, 0, 0, 64, 17, 0, socket.inet_aton(source), socket.inet_aton("203.0.113.1"))
    ip = ip[:10] + struct.pack("!H", 0xffff - sum(struct.unpack("!10H", ip)) % 0xffff) + ip[12:]
    return bytes.fromhex("02000000000b02000000000a0800") + ip + struct.pack("!HHHH", 5, 5, 8, 0)


def main() -> list[str]:
    sh("sysctl -qw net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-iptables=0", check=False)
    sh("ip -batch -", input="link add br0 up type bridge\nlink add br1 up type bridge\n" + "".join(
        f"link add p{i} type veth peer name e{i}\nlink set p{i} master br{int(i > 1)} up\nlink set e{i} up\n" for i in range(PORTS)))
    out, ear = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    out.bind(("e0", 0)), ear.bind(("e1", 0)), ear.settimeout(0.05)

    def passes(source: str) -> bool:
        out.send(frame(source))
        try:
            while socket.inet_aton(source) not in ear.recv(2000):
                pass
        except TimeoutError:
            return False
        time.sleep(0.05)
        return True

    with mesh(4, edge=NFTABLES) as m:
        edge = m.nodes[0]
        need(passes("45.1.1.1"), "nothing crosses the bridge")
        m.block("45.1.1.0/24", "2a00:1:1::/48")
        within(10, lambda: not passes("45.1.1.1"), "the block did not reach the bridge")
        edge.cli("allow", "add", "2a00:1:1::5/128")
        begun, passed = now(), []
        while now() - begun < 40:
            passed += [now() - begun] * passes("45.1.1.1")
        need(edge.decision("45.1.1.0/24") == "block", "the block has ended")
        say(PORTS, "ports; warnings:", [w for w in edge.status()["warnings"] if "nftables" in w])
        return [f"{len(passed)} packets of a blocked source crossed the bridge, from {passed[0]:.1f} to {passed[-1]:.1f} s of 40"] if passed else []


run(main)
