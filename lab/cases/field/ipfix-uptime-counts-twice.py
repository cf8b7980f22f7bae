#!/usr/bin/env -S python3 -B
"""Two routers export the same 8 SSH sessions by IPFIX, 5 s apart. They time flows by their uptime, and each record says when that began.
In the control they give the same times in Unix milliseconds."""
from rig import CONTROL, SESSION, drain, listener, run, socket, struct, time


def export(address, booted_ms, ended_ms):
    times = ((152, 8), (153, 8)) if CONTROL else ((22, 4), (21, 4), (160, 8))
    fields = ((8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (6, 1), (2, 4), (1, 4), *times)
    template = struct.pack("!HH", 256, len(fields)) + b"".join(struct.pack("!HH", *field) for field in fields)
    when = struct.pack("!QQ", ended_ms - 900, ended_ms) if CONTROL else struct.pack("!IIQ", ended_ms - 900 - booted_ms, ended_ms - booted_ms, booted_ms)
    records = b"".join(socket.inet_aton("198.51.100.7") + socket.inet_aton("203.0.113.5") + struct.pack("!HHBBII", 50000 + i, 22, 6, SESSION, 14, 2600) + when for i in range(8))
    sets = b"".join(struct.pack("!HH", number, len(body) + 4) + body for number, body in ((2, template), (256, records)))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.bind((address, 0))
        link.sendto(struct.pack("!HHIII", 10, len(sets) + 16, int(time.time()), 0, 0) + sets, ("127.0.0.1", 2055))


def main(folder):
    sensor = listener(folder)
    ended_ms = int(time.time() * 1000) - 2000
    export("127.0.0.1", ended_ms - 86_400_000, ended_ms)
    time.sleep(5)
    export("127.0.0.2", ended_ms - 50_000_000, ended_ms)
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
