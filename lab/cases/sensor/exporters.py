"""Writers of IPFIX and sFlow, beside rig.py's NetFlow v9."""
import socket, struct, time

FLOW = dict(src=(8, 4), dst=(12, 4), sport=(7, 2), dport=(11, 2), proto=(4, 1), flags=(6, 1), packets=(2, 4), octets=(1, 8))
TIMED = dict(FLOW, start=(152, 8), end=(153, 8))


class Ipfix:
    """`skew` is how many seconds its clock is ahead."""

    def __init__(self, address="127.0.0.2", port=2055, skew=0):
        self.link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.link.bind((address, 0))
        self.port, self.skew, self.sequence, self.templates = port, skew, {}, {}

    def message(self, set_id, body, records, domain):
        sequence = self.sequence.get(domain, 0)
        self.link.sendto(struct.pack("!HHIIIHH", 10, len(body) + 20, int(time.time() + self.skew), sequence, domain, set_id, len(body) + 4) + body, ("127.0.0.1", self.port))
        self.sequence[domain] = sequence + records
        time.sleep(0.002)

    def template(self, fields=TIMED, number=256, domain=1, scopes=0):
        self.templates[domain, number] = fields
        head = struct.pack("!HH", number, len(fields)) + (struct.pack("!H", scopes) if scopes else b"")
        self.message(3 if scopes else 2, head + b"".join(struct.pack("!HH", *f) for f in fields.values()), 0, domain)
        return self

    def send(self, records, number=256, domain=1):
        def one(r):
            end = int((r.get("ended", time.time() - r.get("age_ms", 0) / 1000) + self.skew) * 1000)
            r = {"end": end, "start": end - r.get("ms", 0), **r}
            return b"".join(socket.inet_aton(r[n]) if isinstance(r[n], str) else r[n].to_bytes(size, "big") for n, (_, size) in self.templates[domain, number].items())
        for at in range(0, len(records), 25):
            self.message(number, b"".join(map(one, records[at:at + 25])), len(records[at:at + 25]), domain)
        return self


class Sflow:
    def __init__(self, rate):
        self.link, self.rate, self.sequence, self.boot = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), rate, 0, time.time() - 86400

    def sample(self, src, sport, dst, dport, size):
        self.sequence += 1
        frame = b"\2" * 12 + b"\x08\0" + struct.pack("!BBHIBBH4s4sHHHH", 0x45, 0, size, 0, 64, 17, 0, socket.inet_aton(src), socket.inet_aton(dst), sport, dport, size - 20, 0) + bytes(22)
        raw = struct.pack("!IIII", 1, size + 18, 4, len(frame)) + frame
        sample = struct.pack("!10I", self.sequence, 1, self.rate, self.rate * self.sequence, 0, 1, 2, 1, 1, len(raw)) + raw
        self.link.sendto(struct.pack("!II4s6I", 5, 1, b"\x7f\0\0\1", 0, self.sequence, int((time.time() - self.boot) * 1000), 1, 1, len(sample)) + sample, ("127.0.0.1", 2055))
