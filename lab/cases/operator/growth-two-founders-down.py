#!/usr/bin/env python3
"""3 seats grow to 11. Two founders die before the new seats count, so it takes a forced roster. control: they die just after."""
from ops import CONTROL, each, need, run, say, signal, time, wait
import datetime
def main(m):
    ns = m.machines(11); old, new = ns[:3], ns[3:]
    m.found(old); each(lambda n: m.post(n, m.fresh_prefixes(5), confidence=.1), old)
    at = time.time() + 70
    when = datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    m.change(*[m.adding(n, "--counts-from", when) for n in new]); m.publish(old[0])
    [n.install(m.roster) for n in new]; m.start(new)
    need(time.time() < at - 3, "too slow"); time.sleep(at - 3 - time.time())
    if CONTROL: time.sleep(12)
    [n.stop(signal.SIGKILL) for n in old[1:]]; say("killed two")
    time.sleep(at + 35 - time.time()); up = [n for n in ns if n.up]; m.show()
    answers = each(lambda n: n.post(m.fresh_prefixes(1), confidence=.1), up)
    refusing = [n for n, answer in zip(up, answers) if answer[0] != 200]
    # The two could be writing behind a cut. So a refusal is right, if the node says so and names them.
    explains = lambda it: not CONTROL and not it["writable"] and all(n.name in str(it["warnings"]) for n in old[1:])
    faults = [f"{n} refuses posts: {n.status()['warnings']}" for n in refusing if not explains(n.status())]
    if refusing:
        m.change(*[("retire", "--name", n.name) for n in old[1:]], ("force",)); m.publish(old[0])
        wait(20, lambda: all(n.ready() for n in up))
        faults += [f"{n} refuses posts after the retirement" for n in up if n.post(m.fresh_prefixes(1), confidence=.1)[0] != 200]
    return faults
run(main)
