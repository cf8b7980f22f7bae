#!/usr/bin/env -S python3 -B
"""One unsampled call of 50 packets/s is multiplied by a rate of 1,000 that was not stated for it. One exporter for each prefix:
45.0.1: the router has turned sampling off, and says so with interval 0.
45.0.2: the rate's scope is (domain 1, selector 1). The flow is of (domain 2, selector 1), whose options have not come yet.
45.0.3: domain 0 describes (domain 1, selector 1) as 1:1, and then (domain 2, selector 1) as 1:1,000. The flow is of domain 1.
45.0.4: interface 1 is 1:1,000, and interface 2 is 1:1. The flow was metered on the way out of 2 (flowDirection 1), and came in by 1.
45.0.5: the rate is of template 256, which is withdrawn. Its number is then used for another.
Control: 1 in place of each 1,000."""
from exporters import Ipfix, TIMED
from rig import CONTROL, drain, flow, listener, run
RATE = 1 if CONTROL else 1000
SELECTORS = dict(domain=(149, 4), selector=(302, 4), taken=(305, 4), skipped=(306, 4))


def main(folder):
    sensor = listener(folder)
    call = lambda n, **more: [flow(f"45.0.{n}.7", 20000, "203.0.113.5", 20002, 0, 3000, 600_000, 60_000, proto=17, **more)]
    selector = lambda domain, rate: dict(domain=domain, selector=1, taken=1, skipped=rate - 1)
    r = Ipfix("127.0.0.11").template().template(dict(domain=(149, 4), rate=(34, 4)), 300, scopes=1)
    r.send([dict(domain=1, rate=RATE)], 300).send([dict(domain=1, rate=0)], 300).send(call(1))
    r = Ipfix("127.0.0.12").template(SELECTORS, 300, scopes=2).send([selector(1, RATE)], 300)
    r.template(dict(TIMED, selector=(302, 4)), domain=2).send(call(2, selector=1), domain=2)
    r = Ipfix("127.0.0.13").template(SELECTORS, 300, domain=0, scopes=2).send([selector(1, 1), selector(2, RATE)], 300, domain=0)
    r.template(dict(TIMED, selector=(302, 4))).send(call(3, selector=1))
    r = Ipfix("127.0.0.14").template(dict(port=(10, 4), rate=(34, 4)), 300, scopes=1).send([dict(port=1, rate=RATE), dict(port=2, rate=1)], 300)
    r.template(dict(TIMED, way_in=(10, 4), way_out=(14, 4), direction=(61, 1))).send(call(4, way_in=1, way_out=2, direction=1))
    r = Ipfix("127.0.0.15").template().template(dict(template=(145, 2), rate=(34, 4)), 300, scopes=1).send([dict(template=256, rate=RATE)], 300)
    r.template({}).template(dict(TIMED, way_in=(10, 4))).send(call(5, way_in=1))
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
