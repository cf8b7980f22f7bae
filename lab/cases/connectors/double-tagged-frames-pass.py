#!/usr/bin/env -S python3 -B
"""A node enforces with nftables on a bridge with two ports. A blocked source sends frames with two VLAN tags (802.1ad, as on a carrier's trunk).
Right (promise 216; enforcing.md: "blocks also cover packets that cross a bridge"): they are dropped, or the status says so. control: one tag."""
import socket, struct, time
from kit import CONTROL, NFTABLES, mesh, need, run, say, sh

PORTS = 2
TAGS = "81000005" if CONTROL else "88a8000681000005"


def frame(source: str) -> bytes:
    ip = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 28, 0, 0, 64, 17, 0, socket.inet_aton(source), socket.inet_aton("203.0.113.1"))
    ip = ip[:10] + struct.pack("!H", 0xffff - sum(struct.unpack("!10H", ip)) % 0xffff) + ip[12:]
    return bytes.fromhex(f"02000000000b02000000000a{TAGS}0800") + ip + struct.pack("!HHHH", 5, 5, 8, 0)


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
        m.block("45.1.1.0/24")
        time.sleep(10)
        say("warnings:", [w for w in edge.status()["warnings"] if "nftables" in w])
        return ["a blocked source's frames cross the bridge"] * passes("45.1.1.1")


run(main)
